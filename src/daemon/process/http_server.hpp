// Answers HTTP's GET, one request a connection.
#pragma once

#include "common/base/ip.hpp"
#include "daemon/process/stream_server.hpp"

namespace plantain {

struct HttpRequest {
  std::string path;  // Without its query.
  std::string host;
};

struct HttpReply {
  unsigned status = 200;
  std::string body;
  std::string type = "text/plain; charset=utf-8";
};

// Throws std::system_error if it cannot.
FileDescriptor bind_tcp(const Endpoint& endpoint);
// With the port that the kernel chose, if that was 0.
Endpoint bound_endpoint(const FileDescriptor& socket);

// Each call of `answer` has a thread of its own.
std::unique_ptr<StreamServer> serve_http(const FileDescriptor& listener,
                                         const std::function<HttpReply(const HttpRequest&)>& answer);

}  // namespace plantain
