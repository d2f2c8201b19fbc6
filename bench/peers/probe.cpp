// Sends open-loop probes between network namespaces, as UDP datagrams or as records in TCP streams, and
// records the fate of each.
//
// Input: FILE THREADS FLOWS TCP ROUNDS INTERVAL-NS ROUTERS PAIRS, then a line "namespace-path address" for
// each router and "source destination" for each pair. Prints the time of the first probe (CLOCK_MONOTONIC,
// ns), then runs until its input ends. In each round every pair sends once, evenly spaced; FILE holds one
// Fate per probe, in sending order.
#include <arpa/inet.h>
#include <fcntl.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>

#include <array>
#include <cstdint>
#include <limits>
#include <map>
#include <span>
#include <vector>

#include "instrument.hpp"

namespace plantain::peers {
namespace {

using namespace std::chrono_literals;

// From `delivered` up, the excess is the time that the probe took, in ticks.
enum class Fate : uint16_t { lost, not_sent, delivered };
constexpr auto tick = 100us;

constexpr uint16_t probe_port = 9000;
constexpr auto too_late_to_send = 50ms;
constexpr auto too_late_to_count = 6s;  // as much as a Fate holds

struct Payload {
  long index = 0;
  nanoseconds run_start{};  // tells this run's probes from stragglers of the last
};

struct Record {
  Payload payload;
  std::array<char, 1000 - sizeof(Payload)> filling{};
};

struct Router {
  FileDescriptor space;
  sockaddr_in address{};
  FileDescriptor sink;  // with TCP, it listens
};

struct Pair {
  size_t source = 0;
  size_t destination = 0;
};

FileDescriptor open_socket(const Router& router, int type, uint16_t port) {
  checked(setns(router.space.get(), CLONE_NEWNET), "setns");
  FileDescriptor result(checked(socket(AF_INET, type, 0), "socket"));
  if (type == SOCK_STREAM) {
    set_option(result, SOL_SOCKET, SO_REUSEADDR, 1);
    set_option(result, IPPROTO_TCP, TCP_NODELAY, 1);
  }
  sockaddr_in address = router.address;
  address.sin_port = htons(port);
  checked(bind(result.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), "bind");
  set_option(result, SOL_SOCKET, SO_RCVBUFFORCE, 4 << 20);
  set_option(result, SOL_SOCKET, SO_SNDBUFFORCE, 4 << 20);
  return result;
}

class Prober {
 public:
  Prober() {
    std::string file;
    long rounds = 0, interval = 0, routers = 0, pairs = 0;
    std::cin >> file >> senders_ >> flows_ >> is_tcp_ >> rounds >> interval >> routers >> pairs;
    interval_ = nanoseconds(interval);
    while (std::ssize(routers_) < routers) read_router();
    while (std::ssize(pairs_) < pairs) read_pair();
    const FileDescriptor record(checked(open(file.c_str(), O_RDWR), file));
    void* memory =
        mmap(nullptr, rounds * pairs * sizeof(Fate), PROT_WRITE, MAP_SHARED | MAP_POPULATE, record.get(), 0);
    checked(memory == MAP_FAILED ? -1 : 0, "mmap");
    fates_ = {static_cast<Fate*>(memory), static_cast<size_t>(rounds * pairs)};
    start_ = read_clock(CLOCK_MONOTONIC) + 100ms;
  }

  void run() {
    std::cout << start_.count() << std::endl;
    outrank_the_daemons();
    std::vector<std::jthread> threads;
    threads.emplace_back([this](const std::stop_token& stop) { receive(stop); });
    for (long first = 0; first < senders_; ++first) {
      threads.emplace_back([this, first](const std::stop_token& stop) { send(first, stop); });
    }
    std::cin.ignore(std::numeric_limits<std::streamsize>::max());  // ends also if the parent is killed
  }

 private:
  void read_router() {
    std::string path, address;
    std::cin >> path >> address;
    Router& router = routers_.emplace_back();
    router.space = FileDescriptor(checked(open(path.c_str(), O_RDONLY), path));
    router.address = {AF_INET, htons(probe_port), {inet_addr(address.c_str())}};
    router.sink = open_socket(router, is_tcp_ ? SOCK_STREAM : SOCK_DGRAM, probe_port);
    if (is_tcp_)
      checked(listen(router.sink.get(), 1), "listen");
    else
      watch(router.sink);
  }

  void watch(const FileDescriptor& sink) {
    epoll_event event{EPOLLIN, {.fd = sink.get()}};
    checked(epoll_ctl(sinks_.get(), EPOLL_CTL_ADD, sink.get(), &event), "epoll_ctl");
  }

  // A UDP socket serves all pairs of its source.
  size_t owner_of(size_t pair) const { return is_tcp_ ? pair : pairs_[pair].source; }

  void read_pair() {
    auto& [source, destination] = pairs_.emplace_back();
    std::cin >> source >> destination;
    for (auto& flows = sockets_[owner_of(pairs_.size() - 1)]; std::ssize(flows) < flows_;) {
      flows.push_back(open_socket(routers_.at(source), is_tcp_ ? SOCK_STREAM : SOCK_DGRAM, 0));
      if (is_tcp_) connect_to(routers_.at(destination), flows.back());
    }
  }

  void connect_to(const Router& router, const FileDescriptor& flow) {
    checked(connect(flow.get(), reinterpret_cast<const sockaddr*>(&router.address), sizeof router.address),
            "connect");
    watch(accepted_.emplace_back(checked(accept(router.sink.get(), nullptr, nullptr), "accept")));
  }

  nanoseconds due(long index) const {
    const long pairs = std::ssize(pairs_);
    return start_ + index / pairs * interval_ + index % pairs * interval_ / pairs;
  }

  void send(long first, const std::stop_token& stop) {
    for (long index = first; index < std::ssize(fates_) && !stop.stop_requested(); index += senders_) {
      while (read_clock(CLOCK_MONOTONIC) < due(index)) nap();
      if (read_clock(CLOCK_MONOTONIC) > due(index) + too_late_to_send) {
        fates_[index] = Fate::not_sent;
        continue;
      }
      const size_t pair = index % pairs_.size();
      const int flow = sockets_.at(owner_of(pair))[index / pairs_.size() % flows_].get();
      const sockaddr_in& to = routers_[pairs_[pair].destination].address;
      const Record record{{index, start_}};
      // Fails when the source has no route, and the probe stays lost. A stream's buffer holds seconds.
      sendto(flow, &record, probe_size(), MSG_DONTWAIT | MSG_NOSIGNAL, reinterpret_cast<const sockaddr*>(&to),
             sizeof to);
    }
  }

  int probe_size() const { return is_tcp_ ? sizeof(Record) : sizeof(Payload); }

  void receive(const std::stop_token& stop) {
    std::array<epoll_event, 1024> ready{};
    for (; !stop.stop_requested(); nap()) {
      const int count = epoll_wait(sinks_.get(), ready.data(), ready.size(), 0);
      for (int i = 0; i < count; ++i) drain(ready[i].data.fd);
    }
  }

  void drain(int sink) {
    for (int waiting = 0; ioctl(sink, FIONREAD, &waiting) == 0 && waiting >= probe_size();) {
      Record record;
      checked(static_cast<int>(recv(sink, &record, probe_size(), 0)), "recv");
      if (record.payload.run_start != start_) continue;
      const nanoseconds took = read_clock(CLOCK_MONOTONIC) - due(record.payload.index);
      if (took < too_late_to_count)
        fates_[record.payload.index] = static_cast<Fate>(static_cast<long>(Fate::delivered) + took / tick);
    }
  }

  long senders_ = 0;
  long flows_ = 0;
  bool is_tcp_ = false;
  nanoseconds interval_{};
  nanoseconds start_{};
  FileDescriptor sinks_{checked(epoll_create1(0), "epoll")};
  std::vector<Router> routers_;
  std::vector<Pair> pairs_;
  std::map<size_t, std::vector<FileDescriptor>> sockets_;  // by owner
  std::vector<FileDescriptor> accepted_;
  std::span<Fate> fates_;
};

}  // namespace
}  // namespace plantain::peers

int main() try { plantain::peers::Prober().run(); } catch (const std::exception& error) {
  std::cerr << "probe: " << error.what() << '\n';
  return 1;
}
