// The configuration that a router goes back to if a reload is not confirmed, keys included. It lies in the
// state folder from before the reload until one is confirmed or made for good, so that no restart brings back
// what was undone. Beside it lies a fingerprint of what was tried, so that an old folder overrides no other
// files. The operator's own files are never written. All of these wait for the disk, and throw if it fails.
#pragma once

#include <future>

#include "daemon/config/router_config.hpp"

namespace plantain {

// Throws InputError if store_fallback() would fail, as far as that shows without writing.
void require_room_for_fallback(const RouterConfig& known_good);
// From now on the router starts from `known_good`, unless its files are edited after `patience`. Returns the
// fingerprint of `tried`.
std::string store_fallback(const std::filesystem::path& file, const RouterConfig& known_good,
                           const RouterConfig& tried, Duration patience);
// Their fingerprint, if they load and have not been edited since the trial's deadline.
std::optional<std::string> unconfirmed_files(const std::filesystem::path& file);
// From now on it does so only while its files have this fingerprint, or that which was tried.
void mark_undone(const std::filesystem::path& state_dir, const std::string& fingerprint);
void discard_fallback(const std::filesystem::path& file, const RouterConfig& confirmed);
// So that no backup of an earlier trial undoes it.
void note_confirmed(const std::filesystem::path& file, const RouterConfig& confirmed);

struct FallbackStart {
  RouterConfig config;
  std::string undone;  // The fingerprint of the files.
};

// If `file` or its keys do not load, or name another state folder, and were edited during a trial.
std::optional<FallbackStart> fallback_for_bad_files(const std::filesystem::path& file);

// It is ready once the disk has said whether there is a fallback. Dropping it does not wait.
std::future<bool> look_for_fallback(const std::filesystem::path& file, const RouterConfig& in_files);

// What a router should start from in place of `in_files`, which is what `file` says. It logs a failure.
std::optional<FallbackStart> fallback_at_start(const std::filesystem::path& file,
                                               const RouterConfig& in_files);

}  // namespace plantain
