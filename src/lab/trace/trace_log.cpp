#include "lab/trace/trace_log.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <array>

namespace plantain {
namespace {

constexpr std::uint32_t kLogMagic = 0x52'54'4C'50;  // "PLTR"
constexpr const char* kUnfinishedExtension = ".new";

std::string file_stem(LogKind kind, RouterId router) {
  constexpr std::array kNames = {"", "visits", "control", "sent", "arrivals", "missing", "played", "links"};
  const std::string name = kNames.at(raw(kind));
  return router == RouterId::kNone ? name : fmt::format("{}-{}", name, raw(router));
}

void* map_file(const FileDescriptor& file, std::size_t size, int protection, const std::string& path) {
  void* address = ::mmap(nullptr, size, protection, MAP_SHARED, file.get(), 0);
  checked(address == MAP_FAILED ? -1 : 0, "cannot map " + path);
  return address;
}

}  // namespace

void Unmap::operator()(void* address) const { ::munmap(address, size); }

// The file gets its final name only once its header is valid, as a router can be killed at any moment.
TraceLog::TraceLog(const std::filesystem::path& folder, LogKind kind, RouterId router)
    : kind_(kind), router_(router) {
  if (folder.empty()) return;
  std::string path = folder / (file_stem(kind, router) + "-XXXXXX" + kUnfinishedExtension);
  const int suffix = static_cast<int>(std::strlen(kUnfinishedExtension));
  descriptor_ = FileDescriptor(
      checked(::mkostemps(path.data(), suffix, O_CLOEXEC), "cannot create a trace in " + folder.string()));
  checked(::fchmod(descriptor_.get(), 0644), "cannot share " + path);
  // Real blocks, since storing into a mapped hole on a full disk raises SIGBUS.
  errno = ::posix_fallocate(descriptor_.get(), 0, sizeof(FileStart));
  checked(-errno, "cannot reserve space for " + path);
  file_ = {static_cast<FileStart*>(map_file(descriptor_, sizeof(FileStart), PROT_READ | PROT_WRITE, path)),
           Unmap{sizeof(FileStart)}};
  // All of it is resident from the start, or a router that traces little would seem to grow for an hour.
  std::memset(file_->buffer, 0, sizeof file_->buffer);
  file_->magic = kLogMagic;
  file_->version = kTraceVersion;
  file_->kind = kind;
  file_->router = router;
  std::filesystem::rename(path, std::filesystem::path(path).replace_extension(kLogExtension));
}

void TraceLog::flush() {
  const auto end = static_cast<off_t>(sizeof(FileStart) + flushed_);
  if (::pwrite(descriptor_.get(), file_->buffer, used_, end) == static_cast<ssize_t>(used_)) {
    flushed_ += used_;
    file_->flushed = flushed_;
  } else {
    file_->incomplete = 1;
    file_->total = flushed_;
  }
  used_ = 0;
}

LogFile::LogFile(const std::filesystem::path& path) {
  using FileStart = TraceLog::FileStart;
  const FileDescriptor file(
      checked(::open(path.c_str(), O_RDONLY | O_CLOEXEC), "cannot open " + path.string()));
  const std::size_t size = std::filesystem::file_size(path);
  if (size < sizeof(FileStart)) throw std::runtime_error(path.string() + ": too short to be a trace");
  mapping_ = {map_file(file, size, PROT_READ, path), Unmap{size}};

  const auto& start = *static_cast<const FileStart*>(mapping_.get());
  if (start.magic != kLogMagic) throw std::runtime_error(path.string() + ": not a trace");
  if (start.version != kTraceVersion) {
    throw std::runtime_error(fmt::format("{}: trace version {}, but this program reads version {}",
                                         path.string(), start.version, kTraceVersion));
  }
  const std::uint64_t flushed = start.flushed;
  const std::uint64_t buffered = start.total - flushed;
  const ByteView body(static_cast<const std::uint8_t*>(mapping_.get()) + sizeof start, size - sizeof start);
  view_ = {start.kind, start.router};
  if (flushed > body.size() || buffered > sizeof start.buffer) {
    view_.complete = false;
    return;
  }
  view_.pieces = {body.first(flushed), ByteView(start.buffer, buffered)};
  view_.complete = start.incomplete == 0;
}

}  // namespace plantain
