// Serves a listening socket, with one request and one reply for each connection. One thread moves all the
// bytes, so a client that is silent or does not read costs only a descriptor, and gives way to newer ones.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "common/base/file_descriptor.hpp"

namespace plantain {

struct StreamRequest {
  std::string text;          // Up to and including its ending.
  std::string_view fault;    // Why there is no text, in words for the client.
  std::uint64_t number = 0;  // In order of arrival, from 1. Handlers keep no order.
  int socket = -1;           // Only to ask who the client is.
};

class StreamServer {
 public:
  // Returns the reply. Each call has a thread of its own, and may block. If it throws, there is no reply.
  using Handler = std::function<std::string(const StreamRequest&)>;

  // `listener` is bound. A request is complete at the first `ending`.
  StreamServer(const FileDescriptor& listener, std::string ending, Handler handler);
  // Waits for the handlers, but not for any client.
  ~StreamServer();

 private:
  class Loop;
  std::unique_ptr<Loop> loop_;
};

}  // namespace plantain
