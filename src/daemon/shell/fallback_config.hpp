// The configuration that a router goes back to if a reload is not confirmed, keys included. It lies in the
// state folder from before the reload until one is confirmed or made for good, so that no restart brings back
// what was undone. The operator's own files are never written. All of these wait for the disk, and throw if
// it fails.
#pragma once

#include "daemon/config/router_config.hpp"

namespace plantain {

// From now on the router starts from `known_good`, whatever its files say.
void store_fallback(const RouterConfig& known_good);
// From now on it does so only while its files say the same as `undone`.
void mark_undone(const RouterConfig& undone);
void discard_fallback(const std::filesystem::path& state_dir);

// What a router should start from in place of `in_files`, if anything. It waits only a second for the disk,
// and logs a failure.
std::optional<RouterConfig> fallback_at_start(const RouterConfig& in_files);

}  // namespace plantain
