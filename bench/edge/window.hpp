// UDP of many flows, with a fixed number of packets under way. So its rate is the highest at which the
// slowest worker loses none. A packet's every byte but its TTL and checksum follows from its flow and its
// number.
#pragma once

#include <atomic>
#include <functional>
#include <stop_token>

#include "edge/traffic.hpp"

namespace plantain {

// A flow runs from 10.(from + 1).x.x to 10.(to + 1).0.3, where no host is.
struct FlowName {
  static constexpr unsigned kOfEachPair = 4096;
  static constexpr unsigned kMostNetworks = 16;

  std::uint8_t from = 0;
  std::uint8_t to = 0;
  std::uint16_t index = 0;
};

class Window {
 public:
  explicit Window(const WindowJob& job) : job_(job) {}

  // Numbers run from 1. Returns its size.
  std::size_t write(std::uint8_t* to, FlowName flow, std::uint32_t number) const;
  // Only one thread may check the packets of a flow.
  void check(ByteView packet);

  struct Turn {
    // Both return how many packets they dealt with.
    std::function<std::size_t()> receive;
    std::function<std::size_t()> send;
  };
  // Has a thread for each, on the host's cores.
  nlohmann::json run(const Host& host, const std::vector<Turn>& turns, Duration time);

 private:
  void take_turns(const Turn& turn, const std::stop_token& stop);

  const WindowJob job_;
  std::vector<std::uint32_t> latest_ = std::vector<std::uint32_t>(
      std::size_t{FlowName::kOfEachPair} * FlowName::kMostNetworks * FlowName::kMostNetworks);
  alignas(64) std::atomic<std::int64_t> sent_ = 0;
  alignas(64) std::atomic<std::int64_t> arrived_ = 0;
  alignas(64) std::atomic<std::int64_t> given_up_ = 0;
  std::atomic<bool> is_sending_ = true;
  std::atomic<std::uint64_t> corrupt_ = 0;
  std::atomic<std::uint64_t> out_of_order_ = 0;
  alignas(64) std::atomic<std::int64_t> nanoseconds_full_ = 0;
};

}  // namespace plantain
