#pragma once

#include <sys/socket.h>
#include <sys/un.h>

#include <filesystem>

#include "common/base/file_descriptor.hpp"

namespace plantain {

// A Unix socket's address holds only 107 bytes. This names the socket through its open folder, so that
// the folder may be as deep as any other.
class UnixAddress {
 public:
  explicit UnixAddress(const std::filesystem::path& path);

  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&address_); }
  socklen_t size() const { return sizeof address_; }

 private:
  FileDescriptor folder_;
  sockaddr_un address_{.sun_family = AF_UNIX};
};

FileDescriptor unix_stream_socket();

}  // namespace plantain
