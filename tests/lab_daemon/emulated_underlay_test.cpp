#include "lab/daemon/emulated_underlay.hpp"

#include <thread>

#include "core/wire/datagram.hpp"
#include "runtime/loopback.hpp"
#include "runtime/udp/udp_underlay.hpp"
#include "support/scratch_folder.hpp"

namespace plantain {
namespace {

EmulatedUnderlay emulated_links(const ScratchFolder& folder) {
  static IoCounters counters;
  const DataPlaneSettings settings{.listen = free_loopback_port()};
  return {std::make_unique<UdpUnderlay>(settings, 0, counters, nullptr), folder.path() / "links", 1};
}

TEST(EmulatedUnderlay, HoldsCopiesOfDelayedBurstsUntilTheyAreDueAndSendsThemInOrder) {
  const ScratchFolder folder;
  const ConditionsFile conditions = ConditionsFile::create(folder.path() / "links");
  conditions.set(PortNumber{1}, {.delay = 1h});
  EmulatedUnderlay links = emulated_links(folder);
  UdpSocket neighbor(any_loopback_port());

  std::vector<Bytes> sent;
  for (std::uint8_t mark = 1; mark <= 5; ++mark) {
    Bytes reused = sent.emplace_back(100 * mark, mark);
    links.send({PortNumber{1}, neighbor.local_endpoint(), reused, 1000});
    std::fill(reused.begin(), reused.end(), 0);
  }
  EXPECT_LT(links.end_round({.pause = 1h}), kNever);
  EXPECT_EQ(links.end_round({.pause = 3h}), kNever);
  EXPECT_EQ(receive_datagrams(neighbor, sent.size()), sent);
}

TEST(EmulatedUnderlay, WhatFollowsAStallDoesNotOvertakeWhatItHeld) {
  const ScratchFolder folder;
  const ConditionsFile conditions = ConditionsFile::create(folder.path() / "links");
  EmulatedUnderlay links = emulated_links(folder);
  UdpSocket neighbor(any_loopback_port());
  const std::vector<Bytes> sent{Bytes(100, 1), Bytes(100, 2)};

  const Instant end = Instant::clock::now() + 20ms;
  conditions.link(PortNumber{1}).stall({.until = end, .holds = true}, Instant::clock::now());
  links.send({PortNumber{1}, neighbor.local_endpoint(), sent[0], 1000});
  std::this_thread::sleep_until(end);
  links.send({PortNumber{1}, neighbor.local_endpoint(), sent[1], 1000});
  links.end_round({.pause = 1s});
  EXPECT_EQ(receive_datagrams(neighbor, sent.size()), sent);
}

}  // namespace
}  // namespace plantain
