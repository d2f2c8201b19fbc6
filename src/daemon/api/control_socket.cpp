#include "daemon/api/control_socket.hpp"

#include <sys/socket.h>
#include <sys/stat.h>

#include <future>
#include <nlohmann/json.hpp>

#include "common/input/input_error.hpp"
#include "common/input/json.hpp"
#include "daemon/admin/refusal.hpp"
#include "daemon/admin/unix_address.hpp"
#include "daemon/process/memory.hpp"

namespace plantain {
namespace {

constexpr std::size_t kLongReplyBytes = 1 << 20;

FileDescriptor bind_privately(const std::filesystem::path& path) {
  const std::string context = "cannot make the control socket " + printable(path.native());
  std::error_code shown_by_bind;
  std::filesystem::create_directories(path.parent_path(), shown_by_bind);
  const UnixAddress address(path);
  if (std::filesystem::is_socket(path)) {
    if (::connect(unix_stream_socket().get(), address.get(), address.size()) == 0) {
      throw std::runtime_error(context + ": another router is using it");
    }
    std::filesystem::remove(path);
  }
  FileDescriptor socket = unix_stream_socket();
  // Linux gives the file the socket's own mode, so it is never open to others, not even for a moment.
  checked(::fchmod(socket.get(), S_IRUSR | S_IWUSR), context);
  checked(::bind(socket.get(), address.get(), address.size()), context);
  return socket;
}

// The file's mode already says so, but a mode can be changed by a stray chmod -R.
void require_owner(int client) {
  ucred peer{};
  socklen_t size = sizeof peer;
  checked(::getsockopt(client, SOL_SOCKET, SO_PEERCRED, &peer, &size), "SO_PEERCRED");
  if (peer.uid != ::geteuid() && peer.uid != 0) {
    throw std::runtime_error("the control socket is for the router's own user only");
  }
}

}  // namespace

ControlSocket::ControlSocket(std::filesystem::path path, Answer answer)
    : path_(std::move(path)),
      answer_(std::move(answer)),
      server_(bind_privately(path_), "\n",
              [this](const StreamRequest& request) { return reply_to(request); }) {}

ControlSocket::~ControlSocket() { ::unlink(path_.c_str()); }

std::string ControlSocket::reply_to(const StreamRequest& request) const {
  std::string reply = answer_to(request).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  if (reply.size() > kLongReplyBytes) return_free_memory();
  reply += '\n';
  return reply;
}

nlohmann::json ControlSocket::answer_to(const StreamRequest& request) const {
  nlohmann::json reply;
  try {
    require_owner(request.socket);
    if (!request.fault.empty()) throw InputError(std::string(request.fault));
    nlohmann::json result = answer_(parse_json(request.text), request.number);
    reply["result"] = std::move(result);
  } catch (const std::future_error&) {
    reply["error"] = kRouterIsStopping;
  } catch (const NoRoute& error) {
    reply = {{"error", error.what()}, {"code", NoRoute::kCode}};
  } catch (const Unfinished& error) {
    reply = {{"error", error.what()}, {"code", Unfinished::kCode}};
  } catch (const std::exception& error) {
    reply["error"] = error.what();
  }
  return reply;
}

}  // namespace plantain
