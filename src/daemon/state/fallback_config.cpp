#include "daemon/state/fallback_config.hpp"

#include <fcntl.h>
#include <sodium.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <fstream>
#include <sstream>
#include <thread>

#include "common/base/file_descriptor.hpp"
#include "common/input/input_error.hpp"
#include "common/input/toml.hpp"
#include "daemon/config/config_pieces.hpp"
#include "daemon/config/places.hpp"
#include "daemon/state/trial_notes.hpp"

namespace plantain {
namespace {

namespace fs = std::filesystem;

constexpr const char* kFallbackFile = "fallback.toml";
constexpr const char* kTriedFile = "tried";
constexpr const char* kUndoneFile = "undone";
constexpr const char* kDeadlineFile = "deadline";
constexpr std::string_view kNamedSocket = " names its socket\n";
constexpr std::string_view kOriginalsLead = "originals=";
constexpr std::string_view kChecksumLead = "# checksum ";

// In nanoseconds since 1970. A copy of a file can keep only the first.
struct FileTimes {
  std::int64_t written;
  std::int64_t changed;
  std::int64_t made;  // Or last changed, where the file system does not say.
};

FileTimes times_of(const fs::path& file) {
  struct statx status {};
  checked(::statx(AT_FDCWD, file.c_str(), 0, STATX_BASIC_STATS | STATX_BTIME, &status),
          "cannot look at " + printable(file.native()));
  const auto count = [](statx_timestamp time) { return (time.tv_sec * 1s + time.tv_nsec * 1ns) / 1ns; };
  const bool knows_birth = (status.stx_mask & STATX_BTIME) != 0;
  return {count(status.stx_mtime), count(status.stx_ctime),
          count(knows_birth ? status.stx_btime : status.stx_ctime)};
}

// Its inode and time of birth, or else of writing. A file keeps them when it is renamed or gets new rights,
// and no copy has both. Empty if it is absent.
std::string identity_of(const fs::path& file) {
  struct statx status {};
  if (::statx(AT_FDCWD, file.c_str(), 0, STATX_BASIC_STATS | STATX_BTIME, &status) != 0) return "";
  const statx_timestamp time = (status.stx_mask & STATX_BTIME) != 0 ? status.stx_btime : status.stx_mtime;
  return fmt::format("({}@{}.{})", status.stx_ino, time.tv_sec, time.tv_nsec);
}

// Those that a trial writes as it begins.
std::array<fs::path, 3> witnesses(const fs::path& state_dir) {
  return {state_dir / kFallbackFile, state_dir / kTriedFile, state_dir / kUndoneFile};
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

// Of what `write` gives its sink.
std::string hash_of_pieces(const std::function<void(const TextSink&)>& write) {
  std::array<std::uint8_t, crypto_generichash_BYTES> hash{};
  crypto_generichash_state state;
  crypto_generichash_init(&state, nullptr, 0, hash.size());
  write([&](std::string_view piece) {
    crypto_generichash_update(&state, reinterpret_cast<const std::uint8_t*>(piece.data()), piece.size());
  });
  crypto_generichash_final(&state, hash.data(), hash.size());
  return fmt::format("{:02x}", fmt::join(hash, ""));
}

std::string hash_of(std::string_view text) {
  return hash_of_pieces([&](const TextSink& sink) { sink(text); });
}

// Of its text_with_keys(), in so little memory that a trial can always end.
std::string hash_of(RouterConfig config) {
  config.key_file.clear();
  return hash_of_pieces([&](const TextSink& sink) { write_config(config, Secrets::kWritten, sink); });
}

bool states_mtu(const fs::path& file) try {
  const auto access = read_toml_file(file).member("access");
  return access && access->member("mtu_bytes");
} catch (const InputError&) {
  return false;
}

// Of what `file` says. It must equal that of 0.9.0, whose default MTU is kCustomerMtu even with [igp], and is
// never written out.
std::string fingerprint(const fs::path& file, RouterConfig config) {
  if (config.igp && !states_mtu(file)) config.router.largest_packet = kCustomerMtu;
  if (!config.igp || config.router.largest_packet != kCustomerMtu) return hash_of(std::move(config));
  std::string text = text_with_keys(config);
  const std::string line = fmt::format("\nmtu_bytes = {}", kCustomerMtu);
  text.erase(text.find(line, text.find("\n[access]\n")), line.size());
  return hash_of(text);
}

// The same wherever its files lie.
std::string hash_without_places(RouterConfig config) {
  if (config.igp) config.igp->frr_sockets.clear();
  return hash_of(with_places_of({}, std::move(config)));
}

// It comes first, since a configuration that has lost its end may still load.
std::string with_checksum(std::string_view text) {
  return fmt::format("{}{}\n{}", kChecksumLead, hash_of(text), text);
}

RouterConfig parse_fallback(const std::string& text, const fs::path& file) {
  if (text.starts_with(kChecksumLead) &&
      text != with_checksum(std::string_view(text).substr(text.find('\n') + 1)))
    throw InputError(file, "is damaged");
  RouterConfig fallback = parse_config(text, file);
  if (fallback.igp && !states_mtu(file)) fallback.router.largest_packet = kCustomerMtu;  // 0.9.0 wrote it.
  return fallback;
}

// A folder that cannot be looked into holds none that a restart would find.
bool has_fallback(const fs::path& state_dir) {
  std::error_code unusable;
  return fs::exists(state_dir / kFallbackFile, unusable);
}

FileTimes last_edit(const fs::path& file, const fs::path& key_file) {
  const FileTimes own = times_of(file);
  const FileTimes keys = fs::exists(key_file) ? times_of(key_file) : own;
  return {std::max(own.written, keys.written), std::max(own.changed, keys.changed)};
}

std::string text_if_any(const fs::path& file) {
  return fs::exists(file) ? read_text_file(file, kMebibyte) : "";
}

// What the file kDeadlineFile says.
struct TrialRecord {
  std::int64_t end = 0;
  std::int64_t trial = 0;  // When its fallback was made.
  std::int64_t mark_made = 0;
  std::string originals;  // The identities of its witnesses. 0.10.0 noted none.

  static std::optional<TrialRecord> read(const fs::path& state_dir) {
    std::istringstream words(text_if_any(state_dir / kDeadlineFile));
    TrialRecord record;
    if (!(words >> record.end >> record.trial >> record.mark_made)) return std::nullopt;
    if (!(words >> record.originals) || !record.originals.starts_with(kOriginalsLead))
      record.originals.clear();
    return record;
  }

  // A trial's end removes the originals, and closes the notes. Without either, this may be an old backup.
  bool is_bare_copy(const fs::path& state_dir, const TrialNotes& notes) const {
    if (originals.empty() || trial == notes.open_trial() || notes.is_settled(trial)) return false;
    return std::ranges::none_of(witnesses(state_dir), [this](const fs::path& file) {
      const std::string identity = identity_of(file);
      return !identity.empty() && originals.find(identity) != std::string::npos;
    });
  }
};

// Of files that have the fingerprint `print`, unless they do not load. An edit during the trial is as
// unconfirmed as the trial.
bool is_unconfirmed(const fs::path& file, const RouterConfig& places, const std::string& fallback_text,
                    const std::optional<std::string>& print) {
  const FileTimes edited = last_edit(file, places.key_file);
  const fs::path& state_dir = places.state_dir;
  const FileTimes fallback = times_of(state_dir / kFallbackFile);
  const bool is_undone = fs::exists(state_dir / kUndoneFile);
  const fs::path mark = state_dir / (is_undone ? kUndoneFile : kTriedFile);
  const bool is_marked = print && text_if_any(mark).starts_with(*print);
  // 0.9.0 wrote no checksum, and left an earlier trial's deadline lying. The deadline is stored last.
  if (!fallback_text.starts_with(kChecksumLead) || !fs::exists(state_dir / kDeadlineFile))
    return is_undone ? is_marked : edited.written <= fallback.written || edited.written >= fallback.made;
  const std::optional<TrialRecord> record = TrialRecord::read(state_dir);
  if (!record) return false;
  const TrialNotes notes(file, places);
  const bool was_tried = is_marked || (print && text_if_any(state_dir / kTriedFile).starts_with(*print));
  // The files may have been restored with it. If they load, `places` is all that they say.
  if (notes.is_settled(record->trial)) return was_tried && !notes.is_confirmed(hash_without_places(places));
  const bool is_copy = record->trial != fallback.made && record->mark_made != times_of(mark).made;
  if (record->is_bare_copy(state_dir, notes)) return false;
  if (record->originals.empty() && print && is_copy && record->trial != notes.open_trial()) return was_tried;
  if (print && is_undone) return was_tried;
  const std::int64_t end = is_undone ? std::min(record->end, times_of(mark).written) : record->end;
  // An older file may have been put in place since, unless the files were copied with the folder.
  return was_tried || (is_copy ? edited.written : edited.changed) < end;
}

// For a file that does not lead to a fallback.
fs::path noted_folder(const fs::path& file, const RouterConfig& places) {
  fs::path folder = TrialNotes(file, places).folder_of_open_trial();
  return !folder.empty() && has_fallback(folder) ? folder : "";
}

bool has_default_socket(const fs::path& file, const RouterConfig& config) {
  return config.control_socket == fs::path(file).replace_extension(".sock");
}

// The default may be in a folder that the router cannot write.
bool has_lost_socket(const fs::path& file, const RouterConfig& in_files) {
  return has_default_socket(file, in_files) &&
         text_if_any(in_files.state_dir / kDeadlineFile).ends_with(kNamedSocket);
}

std::optional<FallbackStart> read_fallback(const fs::path& file, const RouterConfig& in_files) {
  if (!has_fallback(in_files.state_dir)) return fallback_for_bad_files(file);
  if (auto start = has_lost_socket(file, in_files) ? fallback_for_bad_files(file) : std::nullopt)
    return start;
  const std::string text = read_text_file(in_files.state_dir / kFallbackFile, kMaxTomlBytes);
  const RouterConfig fallback = parse_fallback(text, in_files.state_dir / kFallbackFile);
  const RouterConfig to_compare = with_places_of(fallback, in_files);
  const std::string print = fingerprint(file, to_compare);
  if (is_unconfirmed(file, in_files, text, print) && hash_of(to_compare) != hash_of(fallback))
    return FallbackStart{with_places_of(in_files, fallback), print};
  if (const auto record = TrialRecord::read(in_files.state_dir);
      record && record->is_bare_copy(in_files.state_dir, TrialNotes(file, in_files))) {
    spdlog::warn(
        "{} is a copy from a trial that may have been confirmed since, so the files count; to undo that "
        "trial, copy {}.trial too and restart",
        printable(in_files.state_dir.native()), printable(file.filename().native()));
  } else {
    discard_fallback(file, in_files);
  }
  return std::nullopt;
}

bool holds(const fs::path& file, const std::string& text) try {
  return read_text_file(file, kMaxTomlBytes) == text;
} catch (const InputError&) {
  return false;
}

}  // namespace

void require_room_for_fallback(const RouterConfig& known_good) {
  fs::path folder = known_good.state_dir;
  while (!fs::exists(folder)) folder = folder.parent_path();
  if (::access((folder / ".").c_str(), W_OK) != 0)
    throw InputError(folder, "cannot hold a trial's fallback: " + std::generic_category().message(errno));
  if (fs::space(folder).available <=
      (has_fallback(known_good.state_dir) ? 0 : text_with_keys(known_good).size()))
    throw InputError(folder, "has no room for a trial's fallback");
}

std::string store_fallback(const fs::path& file, const RouterConfig& known_good, const RouterConfig& tried,
                           Duration patience) {
  const fs::path& folder = known_good.state_dir;
  const bool is_first = !has_fallback(folder);
  if (fs::create_directories(folder)) sync_folder(folder / "..");
  std::string print = fingerprint(file, with_places_of(known_good, tried));
  try {
    if (const std::string text = with_checksum(text_with_keys(known_good));
        !holds(folder / kFallbackFile, text))
      write_text_file(folder / kFallbackFile, text, Readers::kOwnerOnly, Outlasts::kPowerCut);
    const std::int64_t trial = times_of(folder / kFallbackFile).made;
    TrialNotes(file, known_good).open(trial, folder);
    const auto deadline = std::chrono::system_clock::now().time_since_epoch() + patience;
    write_text_file(folder / kTriedFile, print + '\n', Readers::kOwnerOnly, Outlasts::kPowerCut);
    std::string originals(kOriginalsLead);
    for (const fs::path& witness : witnesses(folder)) originals += identity_of(witness);
    write_text_file(folder / kDeadlineFile,
                    fmt::format("{} {} {} {}{}", deadline / 1ns, trial, times_of(folder / kTriedFile).made,
                                originals, has_default_socket(file, known_good) ? "\n" : kNamedSocket),
                    Readers::kOwnerOnly, Outlasts::kPowerCut);
    if (fs::remove(folder / kUndoneFile)) sync_folder(folder);
  } catch (const std::exception&) {
    if (is_first) discard_fallback(file, known_good);
    throw;
  }
  return print;
}

std::optional<std::string> unconfirmed_files(const fs::path& file) try {
  const RouterConfig in_files = load_config(file);
  const fs::path stored = in_files.state_dir / kFallbackFile;
  const std::string text = read_text_file(stored, kMaxTomlBytes);
  std::string print = fingerprint(file, with_places_of(parse_fallback(text, stored), in_files));
  if (!is_unconfirmed(file, in_files, text, print)) return std::nullopt;
  return print;
} catch (const std::exception&) {
  return std::nullopt;
}

void mark_undone(const fs::path& state_dir, const std::string& fingerprint) {
  const fs::path tried = state_dir / kTriedFile;
  // A full disk still allows this.
  if (text_if_any(tried).starts_with(fingerprint)) {
    checked(::utimensat(AT_FDCWD, tried.c_str(), nullptr, 0), "cannot touch " + printable(tried.native()));
    fs::rename(tried, state_dir / kUndoneFile);
    return sync_folder(state_dir);
  }
  write_text_file(state_dir / kUndoneFile, fingerprint + '\n', Readers::kOwnerOnly, Outlasts::kPowerCut);
}

void note_confirmed(const fs::path& file, const RouterConfig& confirmed) {
  if (TrialNotes notes(file, confirmed); !notes.is_empty()) notes.settle(0, hash_without_places(confirmed));
}

void discard_fallback(const fs::path& file, const RouterConfig& confirmed) {
  const fs::path& state_dir = confirmed.state_dir;
  TrialNotes notes(file, confirmed);
  std::int64_t end = 0;
  std::int64_t trial = 0;
  // The folder may have been lost, and a backup of it come later.
  if (!(std::ifstream(state_dir / kDeadlineFile) >> end >> trial)) trial = notes.open_trial();
  if (trial != 0 || !notes.is_empty()) notes.settle(trial, hash_without_places(confirmed));
  if (!has_fallback(state_dir)) return;
  std::error_code absent;
  fs::resize_file(state_dir / kDeadlineFile, 0, absent);  // A backup may hold hard links to the originals.
  for (const char* name : {kFallbackFile, kTriedFile, kUndoneFile, kDeadlineFile})
    fs::remove(state_dir / name);
  sync_folder(state_dir);
}

std::optional<FallbackStart> fallback_for_bad_files(const fs::path& file) try {
  RouterConfig places = places_in(file);
  if (places.state_dir.empty()) places.state_dir = fs::path(file).replace_extension(".state");
  // systemd names the folder too, and a file that was cut off may not.
  if (const char* folder = std::getenv("STATE_DIRECTORY"); folder != nullptr && !fs::exists(places.state_dir))
    places.state_dir = folder;
  if (!has_fallback(places.state_dir)) places.state_dir = noted_folder(file, places);
  if (places.state_dir.empty()) return std::nullopt;
  const std::string text = read_text_file(places.state_dir / kFallbackFile, kMaxTomlBytes);
  RouterConfig fallback = parse_fallback(text, places.state_dir / kFallbackFile);
  if (places.control_socket.empty()) places.control_socket = fallback.control_socket;
  if (!is_unconfirmed(file, places, text, std::nullopt)) return std::nullopt;
  fallback.state_dir = places.state_dir;
  fallback.control_socket = places.control_socket;
  const fs::path undone = places.state_dir / kUndoneFile;
  const std::string mark = text_if_any(fs::exists(undone) ? undone : places.state_dir / kTriedFile);
  return FallbackStart{std::move(fallback), mark.substr(0, mark.find('\n'))};
} catch (const std::exception&) {
  return std::nullopt;  // The files' own fault is the one to tell of.
}

std::future<bool> look_for_fallback(const fs::path& file, const RouterConfig& in_files) {
  const RouterConfig places{.state_dir = in_files.state_dir, .control_socket = in_files.control_socket};
  std::packaged_task<bool()> look(
      [file, places] { return has_fallback(places.state_dir) || !noted_folder(file, places).empty(); });
  std::future<bool> answer = look.get_future();
  std::thread(std::move(look)).detach();
  return answer;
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
