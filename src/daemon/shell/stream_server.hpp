// Serves a listening socket: one thread accepts, and each client has a thread of its own, so a slow one
// holds up nobody. None of them is the control thread.
#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <string>
#include <string_view>
#include <thread>

#include "common/base/file_descriptor.hpp"

namespace plantain {

// Both throw std::runtime_error when the client is gone, too slow or too wordy.
class Connection {
 public:
  explicit Connection(FileDescriptor socket) : socket_(std::move(socket)) {}

  // Everything up to and including the first `ending`.
  std::string read_until(std::string_view ending);
  void write(std::string_view text);
  int descriptor() const { return socket_.get(); }

 private:
  FileDescriptor socket_;
};

class StreamServer {
 public:
  using Handler = std::function<void(Connection&)>;

  StreamServer(FileDescriptor listener, Handler handler);
  // Hangs up on every client and waits for their handlers.
  ~StreamServer();

 private:
  struct Client {
    explicit Client(FileDescriptor socket) : connection(std::move(socket)) {}

    Connection connection;
    std::atomic<bool> served = false;
    std::jthread thread;
  };

  void accept_clients(const std::stop_token& stop);
  void serve(Client& client);

  FileDescriptor listener_;
  Handler handler_;
  std::list<Client> clients_;  // Belongs to the accepting thread while that runs.
  std::jthread acceptor_;
};

}  // namespace plantain
