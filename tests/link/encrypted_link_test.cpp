// Whatever a link does with the datagrams that it keeps, none leaves in plain text or under a used nonce.
#include <gtest/gtest.h>

#include <algorithm>

#include "link/two_ends.hpp"

namespace plantain {
namespace {

// Every packet, report and padding has such a run, and no ciphertext of these tests does.
bool shows_plain_text(ByteView datagram) {
  constexpr std::size_t kRun = 6;
  const ByteView body = body_of(datagram);
  std::size_t run = 1;
  for (std::size_t at = 1; at < body.size() && run < kRun; ++at) run = body[at] == body[at - 1] ? run + 1 : 1;
  return run == kRun || !is_encrypted(load<DatagramHeader>(datagram.data()));
}

struct EncryptedLink : testing::TestWithParam<std::array<unsigned, 2>> {
  EncryptedLink() {
    use_generation(1);
    for (TwoEnds::End& end : link.ends) {
      end.fibre.filters_out = [this](ByteView datagram, std::uint8_t /*tos*/) {
        shown += shows_plain_text(datagram);
        return false;
      };
    }
  }

  void TearDown() override {
    link.run_for(2s);
    EXPECT_EQ(shown, 0U);
    EXPECT_FALSE(link.reused_a_nonce);
    for (TwoEnds::End& end : link.ends)
      EXPECT_EQ(end.drops(DatagramDrop::kBadTag) + end.malformed.value(), 0U);
    for (const TwoEnds::Packet& packet : link.packets) ASSERT_EQ(packet.arrivals + packet.taken_back, 1);
  }

  void use_generation(std::uint8_t number) {
    for (const std::uint8_t index : {0, 1}) {
      TwoEnds::End& end = link.ends[index];
      auto session = std::make_shared<LinkSession>(*end.terms.session);
      session->send_key = {KeyId{number}, {9, number, index}, true};
      session->receive_keys.push_back({KeyId{number}, {9, number, std::uint8_t(1 - index)}, true});
      end.terms.session = session;
      end.install();
    }
  }

  TwoEnds link{1, GetParam()};
  TwoEnds::End& sender = link.ends[0];
  std::size_t shown = 0;
};

INSTANTIATE_TEST_SUITE_P(Workers, EncryptedLink, testing::Values(std::array{1U, 1U}, std::array{4U, 3U}));

TEST_P(EncryptedLink, RepairsAcrossRenewalsAndSendsSpecimens) {
  sender.fibre.loss = 0.15;
  for (std::uint8_t number = 2; number < 12; ++number) {
    link.offer(20, 200ms);
    use_generation(number);
  }
  EXPECT_GT(sender.count(LinkEvent::kRepairs), 300U);
  link.run_for(300ms);
  const std::uint64_t sent = sender.count(LinkEvent::kDatagramsSent);
  link.run_for(1s);
  EXPECT_GT(sender.count(LinkEvent::kDatagramsSent), sent);
}

TEST_P(EncryptedLink, ShowsNoEarlierPacketOnceEncryptionIsOff) {
  sender.fibre.loss = 0.15;
  sender.fibre.delay = 20ms;
  link.offer(20, 1s);
  link.run_for(1ms);
  std::size_t specimens = 0;
  for (const std::uint8_t index : {0, 1}) {
    TwoEnds::End& end = link.ends[index];
    auto session = std::make_shared<LinkSession>(*end.terms.session);
    session->send_key = {KeyId{7}, {7, index}};
    session->receive_keys.push_back({KeyId{7}, {7, std::uint8_t(1 - index)}});
    end.terms.session = session;
    end.install();
    end.fibre.filters_out = [&](ByteView datagram, std::uint8_t /*tos*/) {
      if (is_encrypted(load<DatagramHeader>(datagram.data())) || datagram.size() < 500) return false;
      ++(datagram.size() - std::ranges::count(datagram, 0) < 100 ? specimens : shown);
      return false;
    };
  }
  const std::uint64_t repairs = sender.count(LinkEvent::kRepairs);
  const auto workers_with_key = [&] {
    return std::ranges::count_if(sender.workers,
                                 [](Links& worker) { return worker.at(kPort)->keys().has_cipher(); });
  };
  EXPECT_GT(workers_with_key(), 0);
  link.run_for(2s);
  EXPECT_EQ(workers_with_key(), 0);
  EXPECT_GT(sender.count(LinkEvent::kRepairs), repairs);
  EXPECT_GT(specimens, 0U);
  for (TwoEnds::End& end : link.ends) end.fibre.filters_out = {};
}

TEST_P(EncryptedLink, CutsAgainWhatWasTooLarge) {
  sender.fibre.largest = 1000;
  link.offer(2, 1s);
  EXPECT_GT(sender.count(LinkEvent::kSizeReductions), 0U);
}

TEST_P(EncryptedLink, TakesBackByReportsThatGoRound) {
  link.detour = 3ms;
  link.is_only_way = false;
  link.offer(5, 200ms);
  sender.fibre.is_cut = link.ends[1].fibre.is_cut = true;
  link.offer(5, 50ms);
  for (Links& worker : sender.workers) worker.note_new_routes([](PortNumber) { return true; });
  link.run_for(50ms);
  EXPECT_GT(std::ranges::count(link.packets, 1, &TwoEnds::Packet::taken_back), 10);
  sender.fibre.is_cut = link.ends[1].fibre.is_cut = false;
}

TEST_P(EncryptedLink, Probes) {
  sender.terms.probe = {.rate = 1e6, .known_rate = 1e6, .length = 200ms};
  sender.install();
  link.run_for(3s);
  EXPECT_GT(sender.count(LinkEvent::kProbesPassed), 0U);
}

}  // namespace
}  // namespace plantain
