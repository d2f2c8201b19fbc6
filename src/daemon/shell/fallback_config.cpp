#include "daemon/shell/fallback_config.hpp"

#include <fcntl.h>
#include <sodium.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <future>
#include <sstream>

#include "common/base/file_descriptor.hpp"
#include "common/input/input_error.hpp"
#include "common/input/toml.hpp"

namespace plantain {
namespace {

namespace fs = std::filesystem;

constexpr const char* kFallbackFile = "fallback.toml";
constexpr const char* kTriedFile = "tried";
constexpr const char* kUndoneFile = "undone";
constexpr std::string_view kChecksumLead = "# checksum ";

// In nanoseconds since 1970. A copy of a file can keep the first, but not the second.
struct FileTimes {
  std::int64_t written;
  std::int64_t made;  // Or last changed, where the file system does not say.
};

FileTimes times_of(const fs::path& file) {
  struct statx status {};
  checked(::statx(AT_FDCWD, file.c_str(), 0, STATX_BASIC_STATS | STATX_BTIME, &status),
          "cannot look at " + printable(file.native()));
  const auto count = [](statx_timestamp time) { return (time.tv_sec * 1s + time.tv_nsec * 1ns) / 1ns; };
  return {count(status.stx_mtime),
          count((status.stx_mask & STATX_BTIME) != 0 ? status.stx_btime : status.stx_ctime)};
}

std::string text_with_keys(RouterConfig config) {
  config.key_file.clear();
  return config_text(config, Secrets::kWritten);
}

// These depend on how the file's path was spelt, and no reload changes where they lead.
RouterConfig with_places_of(const RouterConfig& model, RouterConfig config) {
  config.state_dir = model.state_dir;
  config.control_socket = model.control_socket;
  config.lab.conditions_file = model.lab.conditions_file;
  config.lab.trace_dir = model.lab.trace_dir;
  std::error_code absent;
  if (config.igp && model.igp && fs::equivalent(config.igp->frr_sockets, model.igp->frr_sockets, absent))
    config.igp->frr_sockets = model.igp->frr_sockets;
  return config;
}

std::string hash_of(std::string_view text) {
  std::array<std::uint8_t, crypto_generichash_BYTES> hash{};
  crypto_generichash(hash.data(), hash.size(), reinterpret_cast<const std::uint8_t*>(text.data()),
                     text.size(), nullptr, 0);
  return fmt::format("{:02x}", fmt::join(hash, ""));
}

std::string fingerprint(const RouterConfig& config) { return hash_of(text_with_keys(config)); }

// It comes first, since a configuration that has lost its end may still load.
std::string with_checksum(std::string_view text) {
  return fmt::format("{}{}\n{}", kChecksumLead, hash_of(text), text);
}

RouterConfig parse_fallback(const std::string& text, const fs::path& file) {
  if (text.starts_with(kChecksumLead) &&
      text != with_checksum(std::string_view(text).substr(text.find('\n') + 1)))
    throw InputError(file, "is damaged");
  return parse_config(text, file);
}

// A folder that cannot be looked into holds none that a restart would find.
bool has_fallback(const fs::path& state_dir) {
  std::error_code unusable;
  return fs::exists(state_dir / kFallbackFile, unusable);
}

// Of files that have the fingerprint `print`, and were written at `edited`. An edit during the trial is as
// unconfirmed as the trial. But a fallback that was put back from a backup cannot know that its trial went
// on.
bool is_unconfirmed(const fs::path& state_dir, const std::string& print, std::int64_t edited,
                    bool has_record) {
  if (fs::exists(state_dir / kUndoneFile))
    return read_text_file(state_dir / kUndoneFile, kMebibyte).starts_with(print);
  const FileTimes fallback = times_of(state_dir / kFallbackFile);
  std::istringstream record(has_record && fs::exists(state_dir / kTriedFile)
                                ? read_text_file(state_dir / kTriedFile, kMebibyte)
                                : "");
  std::string tried;
  std::int64_t stored = 0;
  std::int64_t deadline = 0;
  if (!(record >> tried >> stored >> deadline)) return edited <= fallback.written || edited >= fallback.made;
  return print == tried || (stored == fallback.made && edited <= deadline);
}

std::optional<FallbackStart> read_fallback(const fs::path& file, const RouterConfig& in_files) {
  if (!has_fallback(in_files.state_dir)) return std::nullopt;
  const std::string text = read_text_file(in_files.state_dir / kFallbackFile, kMaxTomlBytes);
  const RouterConfig fallback = parse_fallback(text, in_files.state_dir / kFallbackFile);
  const std::string print = fingerprint(with_places_of(fallback, in_files));
  const std::int64_t edited =
      std::max(times_of(file).written, in_files.key_file.empty() ? 0 : times_of(in_files.key_file).written);
  // 0.9.0 writes no checksum, and leaves an earlier trial's record lying.
  if (is_unconfirmed(in_files.state_dir, print, edited, text.starts_with(kChecksumLead)) &&
      print != fingerprint(fallback))
    return FallbackStart{with_places_of(in_files, fallback), print};
  discard_fallback(in_files.state_dir);
  return std::nullopt;
}

bool holds(const fs::path& file, const std::string& text) try {
  return read_text_file(file, kMaxTomlBytes) == text;
} catch (const InputError&) {
  return false;
}

}  // namespace

std::string store_fallback(const RouterConfig& known_good, const RouterConfig& tried, Duration patience) {
  const fs::path& folder = known_good.state_dir;
  const bool is_first = !has_fallback(folder);
  if (fs::create_directories(folder)) sync_folder(folder / "..");
  std::string print = fingerprint(with_places_of(known_good, tried));
  try {
    if (const std::string text = with_checksum(text_with_keys(known_good));
        !holds(folder / kFallbackFile, text))
      write_text_file(folder / kFallbackFile, text, Readers::kOwnerOnly, Outlasts::kPowerCut);
    const auto deadline = std::chrono::system_clock::now().time_since_epoch() + patience;
    write_text_file(folder / kTriedFile,
                    fmt::format("{}\n{} {}\n", print, times_of(folder / kFallbackFile).made, deadline / 1ns),
                    Readers::kOwnerOnly, Outlasts::kPowerCut);
    if (fs::remove(folder / kUndoneFile)) sync_folder(folder);
  } catch (const std::exception&) {
    if (is_first) discard_fallback(folder);
    throw;
  }
  return print;
}

void mark_undone(const fs::path& state_dir, const std::string& fingerprint) {
  const fs::path tried = state_dir / kTriedFile;
  // A full disk still allows this.
  if (fs::exists(tried) && read_text_file(tried, kMebibyte).starts_with(fingerprint)) {
    fs::rename(tried, state_dir / kUndoneFile);
    fs::resize_file(state_dir / kUndoneFile, fingerprint.size() + 1);
    return sync_folder(state_dir);
  }
  write_text_file(state_dir / kUndoneFile, fingerprint + '\n', Readers::kOwnerOnly, Outlasts::kPowerCut);
}

void discard_fallback(const fs::path& state_dir) {
  if (!has_fallback(state_dir)) return;
  for (const char* name : {kFallbackFile, kTriedFile, kUndoneFile}) fs::remove(state_dir / name);
  sync_folder(state_dir);
}

// It waits however long the disk takes, since the files may hold what cuts the router off.
std::optional<FallbackStart> fallback_at_start(const fs::path& file, const RouterConfig& in_files) try {
  auto answer = std::async(std::launch::async, [&] { return read_fallback(file, in_files); });
  if (answer.wait_for(3s) != std::future_status::ready)
    spdlog::warn("still reading {}, which says whether a reload was undone",
                 printable(in_files.state_dir.native()));
  return answer.get();
} catch (const std::exception& error) {
  spdlog::error("starting from the configuration's files, though they may hold an unconfirmed change: {}",
                error.what());
  return std::nullopt;
}

}  // namespace plantain
