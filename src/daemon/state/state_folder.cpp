#include "daemon/state/state_folder.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <array>
#include <charconv>

#include "common/base/file_descriptor.hpp"
#include "common/base/thread_priority.hpp"
#include "common/input/input_error.hpp"

namespace plantain {
namespace {

constexpr std::string_view kFormat = "plantain sequence 1\n";
constexpr Duration kRetryInterval = 200ms;

// Always the same length, so it is rewritten in place, which a full disk still allows.
std::string encode(Sequence limit) { return fmt::format("{}{:020}\n", kFormat, raw(limit)); }

Sequence decode(std::string_view text) {
  std::uint64_t number = 0;
  if (text.starts_with(kFormat))
    std::from_chars(text.data() + kFormat.size(), text.data() + text.size(), number);
  if (text != encode(Sequence{number})) throw std::runtime_error("it is damaged, or of another version");
  return Sequence{number};
}

}  // namespace

struct StateFolder::Disk {
  Sequence read() {
    try {
      const FileDescriptor input(::open(file.c_str(), O_RDONLY | O_CLOEXEC));
      if (!input && errno == ENOENT) return {};
      checked(input.get(), "open");
      std::array<char, 64> text{};
      const std::size_t size = checked(::read(input.get(), text.data(), text.size()), "read");
      return decode({text.data(), size});
    } catch (const std::runtime_error& error) {
      complain("read", error.what());
      return {};
    }
  }

  void write() {
    const Sequence limit = wanted.exchange(Sequence{});
    try {
      std::filesystem::create_directories(file.parent_path());
      const FileDescriptor output(
          checked(::open(file.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600), "open"));
      const std::string text = encode(limit);
      const std::size_t size = checked(::write(output.get(), text.data(), text.size()), "write");
      if (size != text.size()) throw std::runtime_error("only a part was written");
      checked(::ftruncate(output.get(), static_cast<off_t>(size)), "truncate");
      checked(::fdatasync(output.get()), "sync");
    } catch (const std::runtime_error& error) {
      complain("write", error.what());
    }
  }

  // A drain is an empty file, so that it needs no room on the disk and cannot be half written.
  std::filesystem::path drain_file(Drain drain) const {
    if (drain == Drain::kRouter) return file.parent_path() / "drained";
    if (drain == Drain::kPrefixes) return file.parent_path() / "drained-prefixes";
    return file.parent_path() / fmt::format("drained-port-{}", raw(drain));
  }

  // By one listing, since a slow disk may be slow for each name.
  std::set<Drain> read_drains() const {
    std::set<std::filesystem::path> present;
    std::error_code shown_by_read;
    for (std::filesystem::directory_iterator entry(file.parent_path(), shown_by_read); entry != end(entry);
         entry.increment(shown_by_read))
      present.insert(entry->path());
    std::set<Drain> drains;
    for (std::size_t slot = 0; slot <= raw(Drain::kPrefixes); ++slot) {
      if (const auto drain = static_cast<Drain>(slot); present.contains(drain_file(drain)))
        drains.insert(drain);
    }
    return drains;
  }

  std::optional<std::string> write_drain(Drain drain, bool drained) const {
    const std::filesystem::path marker = drain_file(drain);
    try {
      if (std::filesystem::exists(marker) != drained) {
        std::filesystem::create_directories(marker.parent_path());
        if (drained) {
          const FileDescriptor made(
              checked(::open(marker.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600), "open"));
        } else {
          std::filesystem::remove(marker);
        }
      }
      if (!std::filesystem::is_directory(marker.parent_path())) return std::nullopt;
      const FileDescriptor folder(
          checked(::open(marker.parent_path().c_str(), O_RDONLY | O_CLOEXEC), "open"));
      checked(::fsync(folder.get()), "sync");
      return std::nullopt;
    } catch (const std::runtime_error& error) {
      return fmt::format("cannot change {} ({})", printable(marker.native()), printable(error.what()));
    }
  }

  std::optional<std::string> store_drain(Drain drain, bool drained) {
    unstored.erase(drain);
    std::optional<std::string> failure = write_drain(drain, drained);
    if (failure) {
      ++failures;
      unstored.emplace(drain, drained);
      needs_retry = true;
      spdlog::warn("{}; a restart will undo this {}, until the disk takes it", *failure,
                   drained ? "drain" : "undrain");
    }
    return failure;
  }

  void retry_drains() {
    const auto is_stored = [this](const auto& entry) { return !write_drain(entry.first, entry.second); };
    if (std::erase_if(unstored, is_stored) > 0 && unstored.empty()) spdlog::info("all drains are stored now");
    needs_retry = !unstored.empty();
  }

  void complain(std::string_view action, std::string_view cause) {
    ++failures;
    spdlog::warn("cannot {} the state file {} ({}); sequence numbers will follow the clock and the neighbors",
                 action, printable(file.native()), printable(cause));
  }

  std::filesystem::path file;
  std::atomic<Sequence> wanted{};  // Zero while no write is queued.
  std::atomic<std::uint64_t> failures = 0;
  std::map<Drain, bool> unstored;  // For the disk's thread alone.
  std::atomic<bool> needs_retry = false;
};

StateFolder::StateFolder(const std::filesystem::path& folder, Duration patience)
    : disk_(std::make_shared<Disk>()), thread_([] { set_up_thread("state"); }) {
  disk_->file = folder / "sequence";
  auto drains = std::make_shared<std::promise<std::set<Drain>>>();
  auto sequence = std::make_shared<std::promise<Sequence>>();
  unread_ = drains->get_future();
  std::future<Sequence> reservation = sequence->get_future();
  thread_.post([disk = disk_, drains, sequence] {
    drains->set_value(disk->read_drains());
    sequence->set_value(disk->read());
  });
  unread_.wait_for(patience);
  if (reservation.wait_for(1s) == std::future_status::ready) {
    reservation_at_start_ = reservation.get();
  } else {
    disk_->complain("read", "the disk does not answer");
  }
  if (!adopt_what_was_read())
    spdlog::warn(
        "the router and its prefixes are drained until the disk says whether they were; `plantain "
        "undrain` lifts that");
}

StateFolder::~StateFolder() { retry_drains(); }

std::optional<std::set<Drain>> StateFolder::adopt_what_was_read() {
  if (!unread_.valid() || unread_.wait_for(0s) != std::future_status::ready) return std::nullopt;
  std::set<Drain> drains = unread_.get();
  std::erase_if(drains, [this](Drain drain) { return !is_drained_.emplace(drain, true).second; });
  return drains;
}

std::set<Drain> StateFolder::drains() const {
  std::set<Drain> found;
  for (const auto& [drain, drained] : is_drained_) {
    if (drained) found.insert(drain);
  }
  return found;
}

StateFolder::Outcome StateFolder::store_drain(Drain drain, bool drained) {
  is_drained_[drain] = drained;
  auto answer = std::make_shared<std::promise<std::optional<std::string>>>();
  Outcome outcome = answer->get_future();
  thread_.post(
      [disk = disk_, drain, drained, answer] { answer->set_value(disk->store_drain(drain, drained)); });
  return outcome;
}

void StateFolder::retry_drains() {
  if (disk_->needs_retry.exchange(false)) thread_.post([disk = disk_] { disk->retry_drains(); });
}

std::optional<std::set<Drain>> StateFolder::advance(Instant now) {
  if (now < next_retry_) return std::nullopt;
  next_retry_ = now + kRetryInterval;
  retry_drains();
  return adopt_what_was_read();
}

void StateFolder::store_reservation(Sequence limit) {
  if (disk_->wanted.exchange(limit) == Sequence{}) thread_.post([disk = disk_] { disk->write(); });
}

std::uint64_t StateFolder::failures() const { return disk_->failures; }

}  // namespace plantain
