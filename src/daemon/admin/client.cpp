#include "daemon/admin/client.hpp"

#include <fmt/core.h>
#include <sys/socket.h>

#include <array>
#include <nlohmann/json.hpp>
#include <set>

#include "daemon/admin/unix_address.hpp"

namespace plantain {
namespace {

FileDescriptor connect_to(const std::filesystem::path& path, Duration timeout) {
  FileDescriptor socket = unix_stream_socket();
  const timeval limit{.tv_sec = timeout / 1s, .tv_usec = timeout % 1s / 1us};
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO}) {
    checked(::setsockopt(socket.get(), SOL_SOCKET, option, &limit, sizeof limit), "setsockopt");
  }
  const UnixAddress address(path);
  checked(::connect(socket.get(), address.get(), address.size()), "connect");
  return socket;
}

void send_all(const FileDescriptor& socket, std::string_view request) {
  while (!request.empty()) {
    request.remove_prefix(
        checked(::send(socket.get(), request.data(), request.size(), MSG_NOSIGNAL), "send"));
  }
}

std::string receive_line(const FileDescriptor& socket) {
  std::string reply;
  std::array<char, 16384> block{};
  while (!reply.ends_with('\n')) {
    const ssize_t count = ::recv(socket.get(), block.data(), block.size(), 0);
    if (count < 0 && errno == EINTR) continue;
    if (checked(count, "recv") == 0)
      throw std::system_error(std::make_error_code(std::errc::connection_reset));
    reply.append(block.data(), count);
  }
  return reply;
}

bool changes_something(const nlohmann::json& request) {
  const std::set<std::string> changes{"cost", "drain", "undrain", "retire", "reload", "confirm", "event"};
  return changes.contains(request.value("command", "")) && !request.contains("dry_run");
}

}  // namespace

nlohmann::json ask_router(const std::filesystem::path& control_socket, const nlohmann::json& request,
                          Duration timeout) {
  const std::string line = request.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + '\n';
  nlohmann::json reply;
  bool sent = false;
  try {
    const FileDescriptor socket = connect_to(control_socket, timeout);
    send_all(socket, line);
    sent = true;
    reply = nlohmann::json::parse(receive_line(socket));
  } catch (const std::system_error& error) {
    const bool late = error.code() == std::errc::resource_unavailable_try_again;
    // A router that is only paused finds the request in its socket when it goes on.
    throw RouterUnreachable(fmt::format(
        "no router answers at {}: {}{}", control_socket.string(), late ? "timed out" : error.code().message(),
        sent && changes_something(request) ? "; the command was sent and may still apply" : ""));
  }
  if (reply.value("code", "") == NoRoute::kCode) throw NoRoute(reply.at("error").get<std::string>());
  if (reply.value("code", "") == Unfinished::kCode) throw Unfinished(reply.at("error").get<std::string>());
  if (reply.contains("error")) throw RequestRefused(reply["error"].get<std::string>());
  return std::move(reply.at("result"));
}

}  // namespace plantain
