#include "daemon/process/http_server.hpp"

#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/write.hpp>
#include <sstream>

#include "runtime/base/socket_address.hpp"

namespace plantain {
namespace {

namespace http = boost::beast::http;

HttpReply reply_to(const std::string& header, const std::function<HttpReply(const HttpRequest&)>& answer) {
  http::request_parser<http::empty_body> parser;
  boost::beast::error_code error;
  parser.put(boost::asio::buffer(header), error);
  if (error) return {400, "That is not HTTP.\n"};
  if (parser.get().method() != http::verb::get) return {405, "Only GET is served.\n"};
  const auto target = parser.get().target();
  return answer(
      {std::string(target.substr(0, target.find('?'))), std::string(parser.get()[http::field::host])});
}

std::string text_of(const HttpReply& reply) {
  http::response<http::empty_body> response(http::int_to_status(reply.status), 11);
  response.set(http::field::content_type, reply.type);
  response.set("X-Content-Type-Options", "nosniff");
  response.keep_alive(false);
  response.content_length(reply.body.size());
  std::ostringstream header;
  header << response.base();
  return header.str() + reply.body;
}

}  // namespace

FileDescriptor bind_tcp(const Endpoint& endpoint) {
  const SocketAddress address = to_socket_address(endpoint);
  FileDescriptor socket(checked(::socket(address.any.sa_family, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket"));
  const int on = 1;
  checked(::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on), "setsockopt");
  checked(::bind(socket.get(), &address.any, sizeof address), "cannot listen on TCP " + to_string(endpoint));
  return socket;
}

Endpoint bound_endpoint(const FileDescriptor& socket) {
  SocketAddress address{};
  socklen_t size = sizeof address;
  checked(::getsockname(socket.get(), &address.any, &size), "getsockname");
  return to_endpoint(address);
}

std::unique_ptr<StreamServer> serve_http(const FileDescriptor& listener,
                                         const std::function<HttpReply(const HttpRequest&)>& answer) {
  return std::make_unique<StreamServer>(listener, "\r\n\r\n", [answer](const StreamRequest& request) {
    return text_of(reply_to(request.text, answer));
  });
}

}  // namespace plantain
