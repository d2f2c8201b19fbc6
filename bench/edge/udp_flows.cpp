#include <netinet/udp.h>
#include <sys/prctl.h>

#include <array>
#include <atomic>
#include <thread>

#include "edge/traffic.hpp"
#include "lab/emulation/random.hpp"

namespace plantain {
namespace {

constexpr std::size_t kFlows = 64;
constexpr std::size_t kHeaders = 28;
constexpr Duration kTooLate = 50ms;

// Begins each datagram. Its size and the rest of its bytes follow from this.
struct Label {
  std::uint64_t flow = 0;
  std::uint64_t number = 0;  // In its flow, from 1.
  Instant sent;

  std::uint64_t draw() const {
    return scramble(scramble(number * kFlows + flow) + sent.time_since_epoch().count());
  }
  ByteView rest(const UdpJob& job) const {
    const std::size_t size = job.size != 0 ? job.size : kImix[draw() % kImix.size()];
    return noise_at(draw(), size - kHeaders - sizeof(Label));
  }
};

struct Totals {
  std::atomic<std::uint64_t> sent = 0;
  std::atomic<std::uint64_t> in_time = 0;
  std::atomic<std::uint64_t> late = 0;
  std::atomic<std::uint64_t> out_of_order = 0;
  std::atomic<std::uint64_t> corrupt = 0;
};

void receive(const FileDescriptor& socket, const UdpJob& job, const std::stop_token& stop, Totals& totals) {
  constexpr std::size_t kBatch = 64;
  std::vector<std::array<std::uint8_t, 2048>> buffers(kBatch);
  std::array<iovec, kBatch> parts{};
  std::array<mmsghdr, kBatch> messages{};
  for (std::size_t i = 0; i < kBatch; ++i) {
    parts[i] = {buffers[i].data(), buffers[i].size()};
    messages[i].msg_hdr = {.msg_iov = &parts[i], .msg_iovlen = 1};
  }
  std::array<std::uint64_t, kFlows> latest{};
  while (!stop.stop_requested()) {
    const int count = ::recvmmsg(socket.get(), messages.data(), kBatch, MSG_DONTWAIT, nullptr);
    const Instant now = Instant::clock::now();
    std::uint64_t in_time = 0;
    for (int i = 0; i < count; ++i) {
      const auto label = load<Label>(buffers[i].data());
      const ByteView rest = label.rest(job);
      if (label.flow >= kFlows || messages[i].msg_len != sizeof label + rest.size() ||
          std::memcmp(&buffers[i][sizeof label], rest.data(), rest.size()) != 0) {
        ++totals.corrupt;
      } else if (std::exchange(latest[label.flow], label.number) >= label.number) {
        ++totals.out_of_order;
      } else if (now - label.sent > kTooLate) {
        ++totals.late;
      } else {
        ++in_time;
      }
    }
    totals.in_time += in_time;
    // It never blocks, or the router would pay for waking it.
    if (std::cmp_less(count, kBatch)) std::this_thread::sleep_for(500us);
  }
}

// Sends on every `step`th flow from `first`, in turn.
std::uint64_t send(const std::vector<FileDescriptor>& flows, std::size_t first, std::size_t step,
                   const UdpJob& job, Duration time) {
  ::prctl(PR_SET_TIMERSLACK, Duration(1us).count());
  std::array<std::uint64_t, kFlows> numbers{};
  std::uint64_t sent = 0;
  Bytes burst;
  std::size_t flow = first;
  for (Instant start = Instant::clock::now(), now = start; now < start + time; now = Instant::clock::now()) {
    if (job.rate > 0 && static_cast<double>(sent * step) > job.rate * ((now - start) / 1.0s)) {
      std::this_thread::sleep_for(50us);
      continue;
    }
    burst.clear();
    for (unsigned i = 0; i < job.burst; ++i) {
      const Label label{flow, ++numbers[flow], now};
      append(burst, label);
      append_bytes(burst, label.rest(job));
    }
    ::send(flows[flow].get(), burst.data(), burst.size(), 0);
    sent += job.burst;
    flow = flow + step < kFlows ? flow + step : first;
  }
  return sent;
}

}  // namespace

nlohmann::json run_udp_flows(const Hosts& hosts, const UdpJob& job, Duration time) {
  std::vector<FileDescriptor> sinks;
  while (sinks.size() < hosts.server.cores.size())
    set_option(sinks.emplace_back(hosts.open_server(SOCK_DGRAM)), SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20);
  std::vector<FileDescriptor> flows;
  for (std::size_t flow = 0; flow < kFlows; ++flow) {
    hosts.connect(flows.emplace_back(hosts.client.open_socket(SOCK_DGRAM)), sinks[flow % sinks.size()]);
    if (job.burst > 1) set_option(flows.back(), SOL_UDP, UDP_SEGMENT, static_cast<int>(job.size - kHeaders));
  }
  noise_at(0, 0);  // It is made at its first use.

  Totals totals;
  {
    std::vector<std::jthread> receivers(sinks.size());
    for (std::size_t i = 0; i < receivers.size(); ++i) {
      receivers[i] = std::jthread([&, i](const std::stop_token& stop) {
        hosts.server.pin_thread(i);
        receive(sinks[i], job, stop, totals);
      });
    }
    std::vector<std::jthread> senders(hosts.client.cores.size());
    for (std::size_t i = 0; i < senders.size(); ++i) {
      senders[i] = std::jthread([&, i] {
        hosts.client.pin_thread(i);
        totals.sent += send(flows, i, hosts.client.cores.size(), job, time);
      });
    }
    senders.clear();
    std::this_thread::sleep_for(kTooLate);
  }
  return {{"sent", totals.sent.load()},
          {"in_time", totals.in_time.load()},
          {"late", totals.late.load()},
          {"out_of_order", totals.out_of_order.load()},
          {"corrupt", totals.corrupt.load()}};
}

}  // namespace plantain
