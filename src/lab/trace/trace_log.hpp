// An append-only log of records, in memory or in a file. It belongs to one thread.
//
// A log file begins with a small buffer that is mapped into the writer, and written to the file's end
// whenever it fills. So a record survives SIGKILL once append() returns, and costs no system call.
#pragma once

#include <atomic>
#include <cstring>
#include <filesystem>
#include <memory>
#include <vector>

#include "common/base/file_descriptor.hpp"
#include "lab/trace/records.hpp"

namespace plantain {

// A log's records, without owning them. No record spans two pieces.
struct LogView {
  LogKind kind{};
  RouterId router{};  // kNone unless a router wrote it.
  std::vector<ByteView> pieces;
  bool complete = true;  // False if records were lost, as on a full disk.

  template <typename Record, typename Visitor>
  void for_each(Visitor visit) const {
    for (const ByteView piece : pieces) {
      for (std::size_t at = 0; at + sizeof(Record) <= piece.size(); at += sizeof(Record)) {
        visit(load<Record>(piece.data() + at));
      }
    }
  }
};

struct Unmap {
  std::size_t size = 0;
  void operator()(void* address) const;
};

class TraceLog {
 public:
  // With an empty `folder` the log is kept in memory. Otherwise it gets a new file of its own there, so
  // any number of threads and restarted processes can share a folder.
  TraceLog(const std::filesystem::path& folder, LogKind kind, RouterId router = RouterId::kNone);

  // At most kLongestRecord bytes. It never throws for a file: a failed write marks the log incomplete.
  void append(ByteView record) {
    if (!file_) return append_bytes(memory_, record);
    if (used_ + record.size() > sizeof file_->buffer) flush();
    std::memcpy(file_->buffer + used_, record.data(), record.size());
    used_ += record.size();
    file_->total.store(flushed_ + used_, std::memory_order_release);
  }

  // Of a log in memory; valid until the next append().
  LogView view() const { return {kind_, router_, {memory_}}; }

  static constexpr std::size_t kLongestRecord = 4096;

 private:
  friend class LogFile;

  struct FileStart {
    std::uint32_t magic;
    std::uint16_t version;
    LogKind kind;
    RouterId router;
    std::atomic<std::uint8_t> incomplete;
    std::atomic<std::uint64_t> flushed;  // Bytes that follow this struct in the file.
    std::atomic<std::uint64_t> total;    // Those and the ones in `buffer`.
    std::uint8_t buffer[32 * 1024 - 32];
  };

  void flush();

  LogKind kind_;
  RouterId router_;
  Bytes memory_;
  FileDescriptor descriptor_;
  std::unique_ptr<FileStart, Unmap> file_;
  std::uint64_t flushed_ = 0;
  std::size_t used_ = 0;
};

inline constexpr const char* kLogExtension = ".trace";

// A log file, mapped for reading. Throws if it is no log of this version.
class LogFile {
 public:
  explicit LogFile(const std::filesystem::path& path);

  const LogView& view() const { return view_; }

 private:
  std::unique_ptr<void, Unmap> mapping_;
  LogView view_;
};

}  // namespace plantain
