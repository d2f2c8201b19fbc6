#include "daemon/shell/state_folder.hpp"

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
  std::filesystem::path drain_file(PortNumber port) const {
    return file.parent_path() /
           (port == PortNumber::kNone ? "drained" : fmt::format("drained-port-{}", raw(port)));
  }

  std::set<PortNumber> read_drains() const {
    std::set<PortNumber> drains;
    std::error_code shown_by_read;
    for (std::size_t slot = 0; slot < kPortSlots; ++slot) {
      const auto port = static_cast<PortNumber>(slot);
      if (std::filesystem::exists(drain_file(port), shown_by_read)) drains.insert(port);
    }
    return drains;
  }

  void write_drain(PortNumber port, bool drained) {
    const std::filesystem::path marker = drain_file(port);
    try {
      if (drained) {
        std::filesystem::create_directories(marker.parent_path());
        const FileDescriptor made(
            checked(::open(marker.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600), "open"));
      } else {
        std::filesystem::remove(marker);
      }
      const FileDescriptor folder(
          checked(::open(marker.parent_path().c_str(), O_RDONLY | O_CLOEXEC), "open"));
      checked(::fsync(folder.get()), "sync");
    } catch (const std::runtime_error& error) {
      ++failures;
      spdlog::warn("cannot change {} ({}); a restart will undo this {}", printable(marker.native()),
                   printable(error.what()), drained ? "drain" : "undrain");
    }
  }

  void complain(std::string_view action, std::string_view cause) {
    ++failures;
    spdlog::warn("cannot {} the state file {} ({}); sequence numbers will follow the clock and the neighbors",
                 action, printable(file.native()), printable(cause));
  }

  std::filesystem::path file;
  std::atomic<Sequence> wanted{};  // Zero while no write is queued.
  std::atomic<std::uint64_t> failures = 0;
};

StateFolder::StateFolder(const std::filesystem::path& folder)
    : disk_(std::make_shared<Disk>()), thread_([] { set_up_thread("state"); }) {
  disk_->file = folder / "sequence";
  auto answer = std::make_shared<std::promise<std::pair<Sequence, std::set<PortNumber>>>>();
  auto stored = answer->get_future();
  thread_.post([disk = disk_, answer] { answer->set_value({disk->read(), disk->read_drains()}); });
  if (stored.wait_for(1s) == std::future_status::ready) {
    std::tie(reservation_at_start_, drains_) = stored.get();
  } else {
    disk_->complain("read", "the disk does not answer");
  }
}

void StateFolder::store_drain(PortNumber port, bool drained) {
  const bool changed = drained ? drains_.insert(port).second : drains_.erase(port) != 0;
  if (changed) thread_.post([disk = disk_, port, drained] { disk->write_drain(port, drained); });
}

void StateFolder::store_reservation(Sequence limit) {
  if (disk_->wanted.exchange(limit) == Sequence{}) thread_.post([disk = disk_] { disk->write(); });
}

std::uint64_t StateFolder::failures() const { return disk_->failures; }

}  // namespace plantain
