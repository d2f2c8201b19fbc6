// The customers of a hub's neighbours, on loopback. Each sends to all the others through its access port.
#include "edge/window.hpp"

namespace plantain {
namespace {

// As in edge_hub.py.
constexpr unsigned kFirstAccessPort = 30'000;
constexpr unsigned kFirstCustomersPort = 30'100;

class Customer {
 public:
  Customer(const Host& host, unsigned number, unsigned customers)
      : socket_(host.open_socket(SOCK_DGRAM)), number_(number), customers_(customers) {
    const sockaddr_in own = on_loopback(kFirstCustomersPort + number);
    checked(::bind(socket_.get(), reinterpret_cast<const sockaddr*>(&own), sizeof own), "bind");
    set_option(socket_, SOL_SOCKET, SO_RCVBUFFORCE, 32 << 20);
  }

  std::size_t receive(Window& window) {
    std::size_t count = 0;
    for (ssize_t size = 0;
         (size = ::recv(socket_.get(), buffer_.data(), buffer_.size(), MSG_DONTWAIT)) > 0;) {
      for (ByteView rest = ByteView(buffer_).first(size); !rest.empty(); ++count) {
        const std::size_t claimed = rest.size() >= 4 ? rest[2] << 8 | rest[3] : 0;
        const ByteView packet = claimed != 0 && claimed <= rest.size() ? rest.first(claimed) : rest;
        window.check(packet);
        rest = rest.subspan(packet.size());
      }
    }
    return count;
  }

  std::size_t send(const Window& window) {
    const std::size_t before = count_;
    std::size_t size = 0;
    for (; size < 24'000; ++count_) {
      const std::uint16_t index = count_ % FlowName::kOfEachPair;
      const std::uint8_t to = (number_ + 1 + index % (customers_ - 1)) % customers_;
      size += window.write(&buffer_[size], {number_, to, index}, 1 + count_ / FlowName::kOfEachPair);
    }
    const sockaddr_in to = on_loopback(kFirstAccessPort + number_);
    ::sendto(socket_.get(), buffer_.data(), size, 0, reinterpret_cast<const sockaddr*>(&to), sizeof to);
    return count_ - before;
  }

 private:
  static sockaddr_in on_loopback(unsigned port) { return {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}}; }

  FileDescriptor socket_;
  std::uint8_t number_;
  unsigned customers_;
  std::size_t count_ = 0;
  Bytes buffer_ = Bytes(1 << 16);
};

}  // namespace

nlohmann::json run_hub_flows(const Host& host, unsigned neighbors, const WindowJob& job, Duration time) {
  std::vector<std::vector<Customer>> shares(std::min<std::size_t>(host.cores.size(), neighbors));
  for (unsigned i = 0; i < neighbors; ++i) shares[i % shares.size()].emplace_back(host, i, neighbors);
  Window window(job);
  std::vector<Window::Turn> turns;
  for (std::vector<Customer>& share : shares) {
    const auto receive = [&] {
      std::size_t count = 0;
      for (Customer& customer : share) count += customer.receive(window);
      return count;
    };
    turns.push_back({receive, [&, next = std::size_t{0}]() mutable {
                       return share[next++ % share.size()].send(window);
                     }});
  }
  return window.run(host, turns, time);
}

}  // namespace plantain
