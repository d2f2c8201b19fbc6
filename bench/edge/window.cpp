#include "edge/window.hpp"

#include <algorithm>
#include <bit>
#include <thread>

#include "core/forward/checksum.hpp"

namespace plantain {
namespace {

constexpr std::size_t kIpHeader = 20;
constexpr std::size_t kHeaders = 28;
constexpr std::size_t kTtl = 8;
constexpr std::size_t kChecksum = 10;
constexpr std::uint16_t kVxlanPort = 4789;
// A window that stays full for so long has lost its packets.
constexpr Duration kLongestWait = 20ms;

struct Label {
  FlowName flow;
  std::uint32_t number = 0;
};

}  // namespace

std::size_t Window::write(std::uint8_t* to, FlowName flow, std::uint32_t number) const {
  const std::uint32_t draw = (std::bit_cast<std::uint32_t>(flow) * 2654435761U + number * 2246822519U) >> 8;
  const std::size_t size = job_.size != 0 ? job_.size : kImix[draw % kImix.size()];
  const std::uint32_t source = job_.is_one_pair ? 2 : 256 + flow.index;
  const std::uint32_t ports = (20'000 + flow.index) << 16 | (job_.is_one_pair ? kVxlanPort : 9000);
  const std::array<std::uint32_t, kHeaders / 4> words{htonl(0x4500'0000 | size),
                                                      htonl(number << 16 | 0x4000),
                                                      htonl(0x4011'0000),
                                                      htonl(10 << 24 | (flow.from + 1) << 16 | source),
                                                      htonl(10 << 24 | (flow.to + 1) << 16 | 3),
                                                      htonl(ports),
                                                      htonl((size - kIpHeader) << 16)};
  store(to, words);
  store<std::uint16_t>(to + kChecksum, ~fold(add_few_words({to, kIpHeader})));
  store(to + kHeaders, Label{flow, number});
  std::ranges::copy(noise_at(draw % 8192, size - kHeaders - sizeof(Label)), to + kHeaders + sizeof(Label));
  return size;
}

void Window::check(ByteView packet) {
  const auto [flow, number] =
      packet.size() >= kHeaders + sizeof(Label) ? load<Label>(&packet[kHeaders]) : Label{};
  const std::size_t place =
      (flow.from * FlowName::kMostNetworks + flow.to) * FlowName::kOfEachPair + flow.index;
  std::array<std::uint8_t, 1500> wanted;
  const auto is_same = [&](std::size_t begin, std::size_t end) {
    return std::memcmp(&packet[begin], &wanted[begin], end - begin) == 0;
  };
  if (place >= latest_.size() || write(wanted.data(), flow, number) != packet.size() ||
      fold(add_few_words(packet.first(kIpHeader))) != 0xffff || !is_same(0, kTtl) ||
      !is_same(kTtl + 1, kChecksum) || !is_same(kChecksum + 2, packet.size())) {
    ++corrupt_;
  } else if (std::exchange(latest_[place], number) >= number) {
    ++out_of_order_;
  }
}

void Window::take_turns(const Turn& turn, const std::stop_token& stop) {
  std::int64_t seen = 0;
  for (Instant moved = Instant::clock::now(), now = moved; !stop.stop_requested();) {
    if (const std::size_t count = turn.receive(); count > 0) arrived_ += static_cast<std::int64_t>(count);
    const Instant before = std::exchange(now, Instant::clock::now());
    const std::int64_t arrived = arrived_;
    const std::int64_t open = sent_ - arrived - given_up_;
    if (open < 0) given_up_ += open;
    if (std::exchange(seen, arrived) != arrived || open < job_.under_way) moved = now;
    if (now > moved + kLongestWait) given_up_ = sent_ - arrived;
    if (is_sending_ && open < job_.under_way) {
      sent_ += static_cast<std::int64_t>(turn.send());
      continue;
    }
    // It never blocks, or the router would pay for waking it.
    while (Instant::clock::now() < now + 4us) continue;
    nanoseconds_full_ += (now - before) / 1ns;
  }
}

nlohmann::json Window::run(const Host& host, const std::vector<Turn>& turns, Duration time) {
  noise_at(0, 0);  // It is made at its first use.
  std::vector<std::jthread> threads(turns.size());
  for (std::size_t i = 0; i < turns.size(); ++i) {
    threads[i] = std::jthread([&, i](const std::stop_token& stop) {
      host.pin_thread(i);
      take_turns(turns[i], stop);
    });
  }
  std::this_thread::sleep_for(kWarmUp);
  const std::int64_t arrived = arrived_;
  const std::int64_t full = nanoseconds_full_;
  const Instant start = Instant::clock::now();
  std::this_thread::sleep_for(time);
  const double nanoseconds = (Instant::clock::now() - start) / 1.0ns;
  nlohmann::json result{
      {"kpps", 1e6 * double(arrived_ - arrived) / nanoseconds},
      {"window_full", double(nanoseconds_full_ - full) / nanoseconds / double(turns.size())}};
  is_sending_ = false;
  std::this_thread::sleep_for(100ms);
  threads.clear();
  result.update(
      {{"lost", sent_ - arrived_}, {"out_of_order", out_of_order_.load()}, {"corrupt", corrupt_.load()}});
  return result;
}

}  // namespace plantain
