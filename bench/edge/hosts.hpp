// The two customers of the edge benchmark: each is a network namespace with cores of its own.
#pragma once

#include <netinet/in.h>

#include <string>
#include <vector>

#include "common/base/bytes.hpp"
#include "common/base/file_descriptor.hpp"
#include "common/base/time.hpp"

namespace plantain {

struct Host {
  std::string space;
  std::vector<int> cores;

  // Both leave the calling thread in the namespace.
  void enter() const;
  FileDescriptor open_socket(int type, int family = AF_INET) const;
  void pin_thread(std::size_t number) const;
};

struct Hosts {
  Host client;
  Host server;
  std::string server_address;

  // On a free port, so that nothing of an earlier run can arrive.
  FileDescriptor open_server(int type) const;
  void connect(const FileDescriptor& socket, const FileDescriptor& to) const;
};

void set_option(const FileDescriptor& socket, int level, int name, int value);

// A prime, so that no piece of a stream fits where another belongs.
inline constexpr std::size_t kNoisePeriod = 262'139;
// Random bytes that repeat with that period. `size` is at most one period.
ByteView noise_at(std::uint64_t offset, std::size_t size);

}  // namespace plantain
