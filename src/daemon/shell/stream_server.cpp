#include "daemon/shell/stream_server.hpp"

#include <poll.h>
#include <sys/socket.h>

#include <array>

#include "common/base/thread_priority.hpp"
#include "daemon/shell/memory.hpp"

namespace plantain {
namespace {

constexpr std::size_t kMaxClients = 32;
constexpr std::size_t kMaxRequestBytes = 8192;
constexpr Duration kPatience = 10s;

void wait_for(int descriptor, short event, Instant deadline) {
  pollfd wanted{.fd = descriptor, .events = event};
  const auto left = (deadline - std::chrono::steady_clock::now()) / 1ms;
  if (left <= 0 || ::poll(&wanted, 1, static_cast<int>(left)) <= 0) {
    throw std::runtime_error("the client is too slow");
  }
}

}  // namespace

std::string Connection::read_until(std::string_view ending) {
  const Instant deadline = std::chrono::steady_clock::now() + kPatience;
  std::string text;
  std::array<char, 512> block{};
  while (text.find(ending) == std::string::npos) {
    if (text.size() > kMaxRequestBytes) throw std::runtime_error("the request is longer than 8 KiB");
    wait_for(descriptor(), POLLIN, deadline);
    const ssize_t count = checked(::recv(descriptor(), block.data(), block.size(), 0), "recv");
    if (count == 0) throw std::runtime_error("the request is not complete");
    text.append(block.data(), count);
  }
  return text.substr(0, text.find(ending) + ending.size());
}

void Connection::write(std::string_view text) {
  const Instant deadline = std::chrono::steady_clock::now() + kPatience;
  while (!text.empty()) {
    wait_for(descriptor(), POLLOUT, deadline);
    text.remove_prefix(checked(::send(descriptor(), text.data(), text.size(), MSG_NOSIGNAL), "send"));
  }
}

StreamServer::StreamServer(FileDescriptor listener, Handler handler)
    : listener_(std::move(listener)), handler_(std::move(handler)) {
  checked(::listen(listener_.get(), kMaxClients), "listen");
  acceptor_ = std::jthread([this](const std::stop_token& stop) { accept_clients(stop); });
}

StreamServer::~StreamServer() {
  acceptor_.request_stop();
  ::shutdown(listener_.get(), SHUT_RDWR);
  acceptor_.join();
  for (const Client& client : clients_) ::shutdown(client.connection.descriptor(), SHUT_RDWR);
}

void StreamServer::accept_clients(const std::stop_token& stop) {
  set_up_thread("admin");
  while (true) {
    FileDescriptor socket(::accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (stop.stop_requested()) return;
    clients_.remove_if([](const Client& client) { return client.served.load(); });
    if (!socket) {
      std::this_thread::sleep_for(100ms);  // Out of descriptors or memory, which may pass.
    } else if (clients_.size() < kMaxClients) {
      Client& client = clients_.emplace_back(std::move(socket));
      try {
        client.thread = std::jthread([this, &client] { serve(client); });
      } catch (const std::system_error&) {
        clients_.pop_back();
      }
    }
  }
}

void StreamServer::serve(Client& client) {
  try {
    handler_(client.connection);
  } catch (const std::exception&) {
    // The client has left or stalled, so there is nobody to tell.
  }
  ::shutdown(client.connection.descriptor(), SHUT_RDWR);
  return_thread_memory();  // glibc keeps an ended thread's heap and stack for the next.
  client.served = true;
}

}  // namespace plantain
