// Drives routers through their access ports and verifies what comes out. It reads a JSON job from
// standard input (see routers.py) and prints a JSON result. Each customer is a thread that sends and
// receives. A window on the bytes under way keeps the slowest router busy without overflowing it.
#include <poll.h>
#include <sched.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <iostream>
#include <nlohmann/json.hpp>
#include <thread>

#include "common/base/thread_priority.hpp"
#include "core/forward/ip_packet.hpp"
#include "forward/workload.hpp"
#include "runtime/udp/udp_socket.hpp"

namespace plantain {
namespace {

using nlohmann::json;

constexpr Duration kWarmUp = 500ms;
constexpr Duration kGivenUpAfter = 100ms;

Instant now() { return Instant::clock::now(); }
Endpoint endpoint_at(const json& text) { return Endpoint::parse(text.get<std::string>()).value(); }

void pin_to(int cpu) {
  cpu_set_t cpus{};
  CPU_SET(cpu, &cpus);
  checked(::sched_setaffinity(0, sizeof cpus, &cpus), "sched_setaffinity");
}

Duration cpu_time_of(pid_t process) {
  clockid_t clock{};
  return process != 0 && ::clock_getcpuclockid(process, &clock) == 0 ? cpu_time(clock) : Duration{};
}

Workload workload_of(const json& job) {
  std::vector<AddressPool> pools(job["customers"].size());
  for (const json& site : job["sites"]) {
    const auto address = [&](int at) { return IpAddress::parse(site[at].get<std::string>()).value(); };
    const AddressPool::Site addresses{address(1), address(2)};
    for (std::size_t i = 0; i < pools.size(); ++i) {
      (site[0] == job["customers"][i]["ingress"] ? pools[i].own : pools[i].others).push_back(addresses);
    }
  }
  return {std::move(pools), job["size"]};
}

// What became of one source's packets. Any customer adds to it.
struct alignas(64) Outcome {
  std::atomic<std::uint64_t> packets = 0;
  std::atomic<std::uint64_t> bytes = 0;
};

class Customer {
 public:
  Customer(const json& job, std::size_t index, const Workload& workload, std::vector<Outcome>& outcomes)
      : index_(index),
        cpu_(job["customers"][index]["cpu"]),
        window_(job["window_bytes"]),
        ingress_(endpoint_at(job["customers"][index]["access"])),
        socket_(endpoint_at(job["customers"][index]["listen"])),
        workload_(workload),
        outcomes_(outcomes),
        seen_(outcomes.size()) {}

  void run(Instant stop_sending) {
    pin_to(cpu_);
    for (Instant last_progress = now(); now() < stop_sending + 3 * kGivenUpAfter;) {
      const std::uint64_t arrived = outcomes_[index_].bytes;
      const bool may_send = now() < stop_sending && sent_bytes_ < arrived + given_up_ + window_;
      if (may_send) {
        send(std::min(window_ / 2, kMaxUdpPayload - kCustomerMtu));
        last_progress = now();
      } else if (now() > last_progress + kGivenUpAfter) {
        given_up_ = sent_bytes_ - arrived;
      }
      if (receive() == 0 && !may_send) wait_briefly();
    }
  }

  // One packet at a time, with the network idle in between.
  void trickle(Customer& sink, Instant stop) {
    pin_to(cpu_);
    while (now() < stop) {
      send(1);
      std::this_thread::sleep_for(1ms);
      sink.receive();
    }
  }

  std::uint64_t sent = 0;
  std::uint64_t corrupt = 0;
  std::uint64_t reordered = 0;

 private:
  struct Seen {
    std::uint64_t next_number = 0;
    std::uint64_t packets = 0;
    std::uint64_t bytes = 0;
  };

  void send(std::size_t bytes) {
    std::size_t size = 0;
    while (size < bytes) size += workload_.write({index_, sent++}, &bundle_[size]);
    socket_.send(ingress_, ByteView(bundle_).first(size));
    sent_bytes_ += size;
  }

  // All that one source sends to one sink takes one path here, so all of it must stay in order.
  void check(ByteView packet) {
    const std::optional<PacketName> name = workload_.verify(packet);
    corrupt += !name;
    if (!name) return;
    Seen& seen = seen_[name->source];
    reordered += name->number < seen.next_number;
    seen = {name->number + 1, seen.packets + 1, seen.bytes + packet.size()};
  }

  std::size_t receive() {
    const std::span<const ReceivedMessage> messages = socket_.receive(batch_);
    for (const ReceivedMessage& message : messages) {
      for_each_ip_packet(ByteView(message.bytes), [&](ByteView packet) { check(packet); });
    }
    for (std::size_t source = 0; source < seen_.size(); ++source) {
      if (seen_[source].packets == 0) continue;
      outcomes_[source].packets += std::exchange(seen_[source].packets, 0);
      outcomes_[source].bytes += std::exchange(seen_[source].bytes, 0);
    }
    return messages.size();
  }

  void wait_briefly() const {
    pollfd readable{socket_.descriptor(), POLLIN};
    const timespec limit{0, Duration(50us).count()};
    ::ppoll(&readable, 1, &limit, nullptr);
  }

  std::size_t index_;
  int cpu_;
  std::size_t window_;
  Endpoint ingress_;
  UdpSocket socket_;
  const Workload& workload_;
  std::vector<Outcome>& outcomes_;
  std::vector<Seen> seen_;
  ReceiveBatch batch_{4, kMaxUdpPayload};
  Bytes bundle_ = Bytes(kMaxUdpPayload);
  std::uint64_t sent_bytes_ = 0;
  std::uint64_t given_up_ = 0;
};

std::uint64_t delivered(const std::vector<Outcome>& outcomes) {
  std::uint64_t total = 0;
  for (const Outcome& outcome : outcomes) total += outcome.packets;
  return total;
}

json measure_rate(std::deque<Customer>& customers, const std::vector<Outcome>& outcomes, pid_t router,
                  Instant stop) {
  std::vector<std::jthread> threads;
  threads.reserve(customers.size());
  for (Customer& customer : customers) threads.emplace_back([&] { customer.run(stop); });
  std::this_thread::sleep_for(kWarmUp);
  const Instant start = now();
  const std::uint64_t packets_before = delivered(outcomes);
  const Duration cpu_before = cpu_time_of(router);
  std::this_thread::sleep_until(stop);
  const double seconds = (now() - start) / 1.0s;
  return {{"mpps", (delivered(outcomes) - packets_before) / seconds / 1e6},
          {"router_cores", (cpu_time_of(router) - cpu_before) / 1.0s / seconds}};
}

json run(const json& job) {
  const Workload workload = workload_of(job);
  std::vector<Outcome> outcomes(job["customers"].size());
  std::deque<Customer> customers;
  for (std::size_t i = 0; i < outcomes.size(); ++i) customers.emplace_back(job, i, workload, outcomes);
  const Instant stop =
      now() + kWarmUp + std::chrono::duration_cast<Duration>(job["seconds"].get<double>() * 1s);
  json result = json::object();
  if (job["trickle"]) {
    const Instant start = now();
    const Duration cpu_before = cpu_time_of(job["router_pid"]);
    customers.front().trickle(customers.back(), stop);
    result["router_cores"] = (cpu_time_of(job["router_pid"]) - cpu_before) / 1.0s / ((now() - start) / 1.0s);
  } else {
    result = measure_rate(customers, outcomes, job["router_pid"], stop);
  }
  const auto sum = [&](std::uint64_t Customer::*count) {
    std::uint64_t total = 0;
    for (const Customer& customer : customers) total += customer.*count;
    return total;
  };
  result.update({{"sent", sum(&Customer::sent)},
                 {"delivered", delivered(outcomes)},
                 {"corrupt", sum(&Customer::corrupt)},
                 {"reordered", sum(&Customer::reordered)}});
  return result;
}

}  // namespace
}  // namespace plantain

int main() try {
  std::cout << plantain::run(nlohmann::json::parse(std::cin)) << '\n';
} catch (const std::exception& error) {
  std::cerr << "forward-load: " << error.what() << '\n';
  return 1;
}
