#include "daemon/process/stream_server.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <boost/asio/basic_socket_acceptor.hpp>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/generic/stream_protocol.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <list>
#include <thread>
#include <tuple>

#include "common/base/thread_priority.hpp"

namespace plantain {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;
using Protocol = asio::generic::stream_protocol;

// Clients whose turn it is to send or read. One more displaces the one that has kept us waiting longest.
constexpr std::size_t kMostAwaited = 64;
// With this many handlers at work, new clients wait in the kernel's queue.
constexpr std::size_t kMostHandlers = 32;
constexpr std::size_t kMaxRequestBytes = 8192;
constexpr Duration kPatience = 10s;
constexpr Duration kAcceptAgainAfter = 20ms;

struct Client {
  explicit Client(Protocol::socket accepted) : socket(std::move(accepted)), patience(socket.get_executor()) {}

  Protocol::socket socket;
  asio::steady_timer patience;
  StreamRequest request;
  std::string reply;
  std::thread handler;
};
using ClientPtr = std::shared_ptr<Client>;

// Under a low limit on descriptors, idle clients must leave some for the other server and for reloads.
std::size_t most_awaited() { return std::clamp<std::size_t>(::sysconf(_SC_OPEN_MAX) / 8, 1, kMostAwaited); }

Protocol protocol_of(const FileDescriptor& socket) {
  Protocol::endpoint address;
  auto size = static_cast<socklen_t>(address.capacity());
  checked(::getsockname(socket.get(), address.data(), &size), "getsockname");
  return address.protocol();
}

}  // namespace

class StreamServer::Loop {
 public:
  Loop(const FileDescriptor& listener, std::string ending, Handler handler)
      : ending_(std::move(ending)),
        handler_(std::move(handler)),
        acceptor_(io_, protocol_of(listener), checked(::fcntl(listener.get(), F_DUPFD_CLOEXEC, 0), "dup")) {
    checked(::listen(acceptor_.native_handle(), SOMAXCONN), "listen");
    accept();
    thread_ = std::jthread([this] {
      set_up_thread("admin");
      io_.run();
    });
  }

  ~Loop() {
    asio::post(io_, [this] {
      acceptor_.close();
      while (!awaited_.empty()) hang_up(awaited_.front());
    });
  }

 private:
  void accept() {
    if (!acceptor_.is_open()) return;
    if (handlers_ >= kMostHandlers) return accept_later();
    acceptor_.async_accept([this](error_code error, Protocol::socket socket) {
      if (!acceptor_.is_open()) return;
      if (error) return accept_later();  // Out of descriptors or memory, which may pass.
      ::fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC);
      read_request(std::make_shared<Client>(std::move(socket)));
      accept();
    });
  }

  void accept_later() {
    pause_.expires_after(kAcceptAgainAfter);
    pause_.async_wait([this](error_code) { accept(); });
  }

  void read_request(const ClientPtr& client) {
    await(client);
    asio::async_read_until(client->socket, asio::dynamic_buffer(client->request.text, kMaxRequestBytes),
                           ending_, [this, client](error_code error, std::size_t length) {
                             if (!client->socket.is_open()) return;
                             StreamRequest& request = client->request;
                             request.text.resize(length);
                             request.socket = client->socket.native_handle();
                             if (error) request.fault = "the request is not complete";
                             if (error == asio::error::not_found)
                               request.fault = "the request is longer than 8 KiB";
                             start_handler(client);
                           });
  }

  void start_handler(const ClientPtr& client) {
    stop_awaiting(client);
    client->request.number = ++requests_;
    ++handlers_;
    try {
      client->handler = std::thread([this, client = client, running = asio::make_work_guard(io_)]() mutable {
        handle(std::move(client));
      });
    } catch (const std::system_error&) {
      handle(client);  // With no thread to spare, other clients wait for this one.
    }
  }

  void handle(ClientPtr client) {
    try {
      client->reply = handler_(client->request);
    } catch (const std::exception&) {
      client->reply.clear();
    }
    asio::post(io_, [this, client = std::move(client)] { write_reply(client); });
  }

  void write_reply(const ClientPtr& client) {
    if (client->handler.joinable()) client->handler.join();
    --handlers_;
    await(client);
    asio::async_write(client->socket, asio::buffer(client->reply),
                      [this, client](error_code, std::size_t) { hang_up(client); });
    if (!acceptor_.is_open()) hang_up(client);  // It has as much as its socket took at once.
  }

  void await(const ClientPtr& client) {
    if (awaited_.size() >= most_awaited()) hang_up(awaited_.front());
    awaited_.push_back(client);
    client->patience.expires_after(kPatience);
    client->patience.async_wait([this, client](error_code) {
      if (client->patience.expiry() <= std::chrono::steady_clock::now()) hang_up(client);
    });
  }

  void stop_awaiting(const ClientPtr& client) {
    client->patience.expires_at(kNever);
    awaited_.remove(client);
  }

  void hang_up(const ClientPtr& client) {
    error_code already_gone;
    std::ignore = client->socket.close(already_gone);
    stop_awaiting(client);
  }

  const std::string ending_;
  const Handler handler_;
  asio::io_context io_{1};
  asio::basic_socket_acceptor<Protocol> acceptor_;
  asio::steady_timer pause_{io_};
  std::list<ClientPtr> awaited_;  // Oldest first.
  std::size_t handlers_ = 0;
  std::uint64_t requests_ = 0;
  std::jthread thread_;  // Last, so that it has ended before the rest goes.
};

StreamServer::StreamServer(const FileDescriptor& listener, std::string ending, Handler handler)
    : loop_(std::make_unique<Loop>(listener, std::move(ending), std::move(handler))) {}

StreamServer::~StreamServer() = default;

}  // namespace plantain
