#include <poll.h>
#include <sched.h>

#include <algorithm>
#include <thread>

#include "edge/traffic.hpp"

namespace plantain {
namespace {

constexpr Duration kLongestRoundTrip = 250ms;

struct Echo {
  Instant sent;
  Instant copy;
};

// Ahead of the host's other traffic, whose turns on the core are no delay of the network's.
void run_urgently(const Host& host) {
  host.pin_thread(0);
  const sched_param priority{1};
  checked(::sched_setscheduler(0, SCHED_FIFO, &priority), "sched_setscheduler");
}

template <typename Read>
std::jthread start_reader(const Host& host, const FileDescriptor& socket, Read read) {
  return std::jthread([&host, &socket, read](const std::stop_token& stop) {
    run_urgently(host);
    for (pollfd wanted{socket.get(), POLLIN}; !stop.stop_requested();) {
      if (::poll(&wanted, 1, 10) > 0) read();
    }
  });
}

}  // namespace

nlohmann::json run_echoes(const Hosts& hosts, int dscp, Duration time) {
  const FileDescriptor server = hosts.open_server(SOCK_DGRAM | SOCK_NONBLOCK);
  const FileDescriptor client = hosts.client.open_socket(SOCK_DGRAM | SOCK_NONBLOCK);
  hosts.connect(client, server);
  for (const FileDescriptor* socket : {&server, &client}) set_option(*socket, SOL_IP, IP_TOS, dscp << 2);

  const std::size_t count = time / 1ms;
  std::vector<Duration> round_trips;
  std::size_t corrupt = 0;
  {
    const std::jthread mirror = start_reader(hosts.server, server, [&] {
      Echo echo;
      sockaddr from{};
      socklen_t from_size = sizeof from;
      const ssize_t size = ::recvfrom(server.get(), &echo, sizeof echo, 0, &from, &from_size);
      if (size > 0) ::sendto(server.get(), &echo, size, 0, &from, from_size);
    });
    const std::jthread listener = start_reader(hosts.client, client, [&] {
      Echo echo;
      if (::recv(client.get(), &echo, sizeof echo, 0) < 0) return;
      corrupt += echo.sent != echo.copy;
      round_trips.push_back(Instant::clock::now() - echo.sent);
    });
    run_urgently(hosts.client);
    const Instant start = Instant::clock::now();
    for (Instant due = start; due < start + time; due += 1ms) {
      std::this_thread::sleep_until(due);
      const Instant now = Instant::clock::now();
      const Echo echo{now, now};
      ::send(client.get(), &echo, sizeof echo, 0);
    }
    std::this_thread::sleep_for(std::min(time, kLongestRoundTrip));
  }
  const std::size_t lost = count - std::min(count, round_trips.size());
  round_trips.resize(count, kLongestRoundTrip);  // Losing an echo must not shorten the delay.
  std::sort(round_trips.begin(), round_trips.end());
  return {{"p50_ms", round_trips[count / 2] / 1.0ms},
          {"p99_ms", round_trips[count * 99 / 100] / 1.0ms},
          {"lost", lost},
          {"corrupt", corrupt}};
}

}  // namespace plantain
