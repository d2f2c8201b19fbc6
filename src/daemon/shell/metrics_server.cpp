#include "daemon/shell/metrics_server.hpp"

#include <spdlog/spdlog.h>

#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>
#include <sstream>

#include "daemon/shell/metrics.hpp"
#include "runtime/socket_address.hpp"

namespace plantain {
namespace {

namespace http = boost::beast::http;

http::status judge(const std::string& header) {
  http::request_parser<http::empty_body> parser;
  boost::beast::error_code error;
  parser.put(boost::asio::buffer(header), error);
  if (error) return http::status::bad_request;
  const auto target = parser.get().target();
  if (target.substr(0, target.find('?')) != "/metrics") return http::status::not_found;
  return parser.get().method() == http::verb::get ? http::status::ok : http::status::method_not_allowed;
}

std::string reply_to(const StreamRequest& request, Requests& requests) {
  http::response<http::string_body> response(judge(request.text), 11);
  response.set(http::field::content_type, "text/plain; version=0.0.4; charset=utf-8");
  response.keep_alive(false);
  response.body() = response.result() == http::status::ok ? metrics_text(requests.health())
                                                          : "Only GET /metrics is served.\n";
  response.prepare_payload();
  std::ostringstream header;
  header << response.base();
  return header.str() + response.body();
}

FileDescriptor bind_tcp(const Endpoint& endpoint) {
  const SocketAddress address = to_socket_address(endpoint);
  FileDescriptor socket(checked(::socket(address.any.sa_family, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket"));
  const int on = 1;
  checked(::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on), "setsockopt");
  checked(::bind(socket.get(), &address.any, sizeof address), "bind");
  return socket;
}

}  // namespace

std::unique_ptr<StreamServer> serve_metrics(const Endpoint& address, Requests& requests) {
  try {
    return std::make_unique<StreamServer>(bind_tcp(address), "\r\n\r\n", [&](const StreamRequest& request) {
      return reply_to(request, requests);
    });
  } catch (const std::system_error& error) {
    spdlog::error("running without metrics: cannot listen on TCP {}: {}", to_string(address),
                  error.code().message());
    return nullptr;
  }
}

}  // namespace plantain
