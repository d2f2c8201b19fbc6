// Rules S9 to S11, on one link that carries a packet each way every millisecond.
#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "control/fake_network.hpp"
#include "core/linkstate/key_agreement.hpp"
#include "core/wire/control_message.hpp"

namespace plantain {
namespace {

DatagramHeader header_of(const Flight& flight) { return read_header(flight.bytes).value(); }

bool is_note(const Flight& flight) { return header_of(flight).kind == DatagramKind::kKeyNote; }

bool is_readable(const Flight& flight) {
  return !is_encrypted(header_of(flight)) && header_of(flight).kind != DatagramKind::kHello &&
         !is_note(flight);
}

// The parameter is the end whose port has `encrypt`. End 0 begins each exchange.
struct Encryption : testing::TestWithParam<std::size_t> {
  Encryption() {
    net.carries_data = true;
    net.lose = [this](const Flight& flight) {
      readable += is_readable(flight);
      return lose(flight);
    };
  }

  void start(bool encrypt) {
    net[near].settings.ports[0].encrypt = encrypt;
    net.start_all();
    net.run(10 * net.delay);
  }
  void set(bool encrypt) {
    net[near].settings.ports[0].encrypt = encrypt;
    net.apply_settings(near);
  }
  PortReport port(std::size_t end) { return net[end].plane->ports()[0]; }
  std::shared_ptr<const LinkSession> session(std::size_t end) {
    return net[end].plane->table()->ports->at(1).session;
  }
  bool is_up_and_encrypted() {
    return port(0).is_encrypted && port(1).is_encrypted && port(0).status >= LinkStatus::kUp &&
           port(1).status >= LinkStatus::kUp;
  }
  // Each change of a link, and each datagram that a control plane or a worker refused.
  std::uint64_t upsets() {
    std::uint64_t count = 0;
    for (const std::size_t end : {0, 1}) {
      count += net[end].seen<DatagramRejected>().size() + net[end].seen<LinkChanged>().size();
      net[end].drops.for_each([&](std::string_view /*name*/, std::uint64_t drops) { count += drops; });
    }
    return count;
  }
  bool went_down_for(std::size_t end, LinkCause cause) {
    return std::ranges::count(net[end].seen<LinkChanged>(), cause, &LinkChanged::cause) > 0;
  }

  std::size_t near = GetParam();
  std::size_t far = 1 - near;
  FakeNetwork net{2, {{0, 1}}};
  std::size_t readable = 0;
  std::function<bool(const Flight&)> lose = [](const Flight&) { return false; };
};

INSTANTIATE_TEST_SUITE_P(EitherEnd, Encryption, testing::Values(0, 1));

TEST_P(Encryption, HidesDataAndLinkStateFromTheFirstDatagram) {
  const std::string name = net[far].settings.name = "a secret place";
  std::size_t telling = 0;
  lose = [&](const Flight& flight) {
    const std::string text(flight.bytes.begin(), flight.bytes.end());
    telling += text.find(name) != std::string::npos || text.find(std::string(24, '\0')) != std::string::npos;
    return false;
  };
  start(true);
  EXPECT_TRUE(is_up_and_encrypted());
  EXPECT_TRUE(net.databases_agree());
  EXPECT_EQ(readable + telling, 0U);
  start(false);
  EXPECT_GT(telling, 1000U);
}

TEST_P(Encryption, IsTurnedOnRenewedAndTurnedOffWithoutOneRefusedDatagram) {
  net[far].settings.timers.rekey = 3s;
  for (const Duration delay : {1ms, 40ms, 300ms}) {
    net.delay = delay;
    start(false);
    const std::uint64_t before = upsets();
    for (const bool encrypt : {true, false, true}) {
      set(encrypt);
      net.run(5 * delay + 20ms);
      readable = 0;
      net.run(5s);
      EXPECT_EQ(is_up_and_encrypted(), encrypt);
      EXPECT_EQ(readable == 0, encrypt);
    }
    EXPECT_EQ(upsets(), before);
    EXPECT_GE(port(near).counters.key_exchanges, 4U);
    EXPECT_LE(port(near).counters.key_exchanges, 7U);
  }
}

TEST_P(Encryption, KeysAreRenewedThoughAThirdOfAllIsLost) {
  net[near].settings.timers.rekey = 2s;
  start(true);
  lose = [&](const Flight&) { return net.chance(0.33); };
  std::set<SessionKey> keys;
  for (int second = 0; second < 20; ++second) {
    net.run(1s);
    for (const std::size_t end : {0, 1}) {
      ASSERT_EQ(port(end).counters.times_down, 0U);
      keys.insert(session(end)->send_key.key);
      EXPECT_EQ(net[end].drops(DatagramDrop::kUnknownKey) + net[end].drops(DatagramDrop::kBadTag), 0U);
    }
  }
  EXPECT_GE(keys.size(), 2 * 7U);
  EXPECT_EQ(readable, 0U);
}

TEST_P(Encryption, KeysAreRenewedWithOneControlPortBlocked) {
  net[near].settings.timers.rekey = 2s;
  start(true);
  lose = [](const Flight& flight) { return flight.channel == Channel::kControl; };
  net.run(5s);
  EXPECT_GE(port(near).counters.key_exchanges, 3U);
}

TEST_P(Encryption, WithoutNotesNothingElseIsSent) {
  lose = is_note;
  start(true);
  net.run(5s);
  EXPECT_EQ(readable, 0U);
  EXPECT_LT(port(near).status, LinkStatus::kUp);
  lose = [](const Flight&) { return false; };
  net.run(2s);
  EXPECT_TRUE(is_up_and_encrypted());
}

TEST_P(Encryption, DroppingTheNotesDoesNotKeepALinkInPlainText) {
  start(false);
  lose = is_note;
  set(true);
  net.run(2s);
  readable = 0;
  net.run(5s);
  EXPECT_EQ(readable, 0U);
  EXPECT_TRUE(went_down_for(near, LinkCause::kNoKeys));
}

TEST_P(Encryption, KeysThatCannotBeRenewedEndTheSession) {
  net.carries_data = false;
  net[near].settings.timers.rekey = 2s;
  start(true);
  lose = is_note;
  net.run(KeyAgreement::kRenewalGrace);
  EXPECT_TRUE(is_up_and_encrypted());
  net.run(4s);
  EXPECT_TRUE(went_down_for(near, LinkCause::kNoKeys));
}

TEST_P(Encryption, PlainTextThatWasHeldBackIsRefusedLater) {
  start(false);
  std::vector<Flight> held;
  lose = [&](const Flight& flight) {
    const bool holds = flight.to == near && std::ranges::count(held, flight.channel, &Flight::channel) == 0 &&
                       is_readable(flight);
    if (holds) held.push_back(flight);
    return holds;
  };
  net.run(200ms);
  ASSERT_GE(held.size(), 2U);
  set(true);
  net.run(KeyAgreement::kOverlap + 300ms);
  const std::uint64_t before = upsets();
  net[near].inbox.insert(net[near].inbox.end(), held.begin(), held.end());
  net.run(200ms);
  EXPECT_EQ(upsets() - before, held.size());
  EXPECT_EQ(net[near].drops(DatagramDrop::kUnknownKey), 1U);
}

TEST_P(Encryption, AHelloFromBeforeTheDemandDrawsNoPlainText) {
  std::vector<Flight> held;
  lose = [&](const Flight& flight) {
    if (flight.to == far) held.push_back(flight);
    return flight.to == far;
  };
  start(false);
  const std::vector<Flight> undemanding = held;
  set(true);
  net.run(3s);
  net[far].inbox.insert(net[far].inbox.end(), undemanding.begin(), undemanding.end());
  net.run(200ms);
  EXPECT_EQ(readable, 0U);
  lose = [](const Flight&) { return false; };
  net.run(200ms);
  EXPECT_TRUE(is_up_and_encrypted());
}

// It is young enough to open a session, which the other end takes for a plain one.
TEST_P(Encryption, ARecentHelloFromBeforeTheDemandDrawsNoReadableSummary) {
  std::size_t summaries = 0;
  for (const Duration hold : {20ms, 600ms, 2500ms}) {
    SCOPED_TRACE(hold / 1ms);
    std::vector<Flight> held;
    bool holds = true;
    lose = [&](const Flight& flight) {
      if (is_readable(flight)) {
        EXPECT_EQ(flight.from, far);
        EXPECT_EQ(port(far).status, LinkStatus::kSyncing) << "it would carry customers' packets";
        EXPECT_FALSE(port(near).is_encrypted);
        if (header_of(flight).kind == DatagramKind::kControl)
          summaries += decode_control_message(body_of(flight.bytes)).value().summaries.size();
      }
      if (holds && flight.to == far) held.push_back(flight);
      return holds && flight.to == far;
    };
    start(false);
    const std::vector<Flight> undemanding = held;
    set(true);
    net.run(hold);
    net[far].inbox.insert(net[far].inbox.end(), undemanding.begin(), undemanding.end());
    net.run(200ms);
    holds = false;
    net.run(1s);
    EXPECT_TRUE(is_up_and_encrypted());
  }
  EXPECT_EQ(summaries, 0U);
}

// The deceived end opens the other's encrypted summary before a note tells it to seal with that key.
TEST_P(Encryption, NorAnyAdvertisementThoughLaterNotesAreDropped) {
  for (std::size_t notes_let_through = 0; notes_let_through < 4; ++notes_let_through) {
    std::vector<Flight> held;
    lose = [&](const Flight& flight) {
      if (flight.to == far) held.push_back(flight);
      return flight.to == far;
    };
    start(false);
    std::size_t notes = 0;
    lose = [&](const Flight& flight) {
      if (is_readable(flight) && header_of(flight).kind == DatagramKind::kControl) {
        EXPECT_FALSE(decode_control_message(body_of(flight.bytes)).value().has_items());
      }
      return flight.to == far &&
             (is_note(flight) ? ++notes > notes_let_through : !is_encrypted(header_of(flight)));
    };
    set(true);
    net[far].inbox.insert(net[far].inbox.end(), held.begin(), held.end());
    net.run(1s);
    EXPECT_GT(notes, 0U);
  }
}

TEST_P(Encryption, SharedKeysRollUnderIt) {
  start(true);
  const std::uint64_t before = upsets();
  const SharedKey old_key = net[0].settings.keys[0];
  const SharedKey new_key{KeyId{2}, {7}};
  for (const auto& keys :
       std::vector<std::vector<SharedKey>>{{old_key, new_key}, {new_key, old_key}, {new_key}}) {
    for (const std::size_t end : {near, far}) {
      net[end].settings.keys = keys;
      net.apply_settings(end);
      net.run(1ms);
    }
  }
  net.run(5s);
  EXPECT_EQ(upsets(), before);
  EXPECT_EQ(port(near).counters.key_exchanges, 2U);
}

TEST_P(Encryption, ARenewalWaitsForASharedKeyThatOneEndGetsLate) {
  start(true);
  const SharedKey old_key = net[0].settings.keys[0];
  const SharedKey new_key{KeyId{2}, {7}};
  for (const auto& keys : std::vector<std::vector<SharedKey>>{{new_key, old_key}, {new_key}}) {
    for (const std::size_t end : {near, far}) {
      net[end].settings.keys = keys;
      net.apply_settings(end);
      net.run(3s);
    }
  }
  EXPECT_EQ(port(near).counters.times_down, 0U);
}

TEST_P(Encryption, ARollThatMeetsARenewalLosesNothing) {
  net.delay = 100ms;
  net[near].settings.timers.rekey = 4s;
  const SharedKey new_key{KeyId{2}, {7}};
  for (const std::size_t end : {0, 1}) net[end].settings.keys.push_back(new_key);
  start(true);
  const std::uint64_t exchanges = port(0).counters.key_exchanges;
  net.run_until([&] { return port(0).counters.key_exchanges > exchanges; }, 5s);
  const std::uint64_t before = upsets();
  for (const std::size_t end : {0, 1}) {
    net[end].settings.keys = {new_key};
    net.apply_settings(end);
  }
  net.run(5s);
  EXPECT_EQ(upsets(), before);
}

TEST_P(Encryption, AFirstKeyThatTheNeighborLacksShowsUntilItIsMended) {
  start(true);
  net[near].settings.keys.insert(net[near].settings.keys.begin(), {KeyId{2}, {7}});
  net.apply_settings(near);
  net.run(1200ms);
  EXPECT_FALSE(net[near].seen<KeysUnanswered>().empty());
  EXPECT_EQ(port(near).cause, LinkCause::kNoKeys);
  net[far].settings.keys.push_back(net[near].settings.keys.front());
  net.apply_settings(far);
  net.run(300ms);
  EXPECT_EQ(port(near).cause, LinkCause::kNone);
  EXPECT_EQ(port(near).counters.times_down, 0U);
}

TEST_P(Encryption, FirstKeysThatCannotBeAgreedAreGivenAsTheCause) {
  lose = is_note;
  start(true);
  net.run(3s);
  EXPECT_TRUE(went_down_for(near, LinkCause::kNoKeys) || went_down_for(far, LinkCause::kNoKeys));
}

TEST_P(Encryption, TheLongestLinkIsBackWithinTwoSecondsOfARestart) {
  net.delay = 300ms;
  start(true);
  for (const std::size_t end : {0, 1}) {
    net.run(5s);
    net.start(end);
    net.run(1900ms);
    EXPECT_TRUE(is_up_and_encrypted());
    EXPECT_EQ(net[0].route_to(1) + net[1].route_to(0), 2) << end;
  }
  EXPECT_EQ(readable, 0U);
}

TEST_P(Encryption, ANeighborWithNoEarlyKeysWaitsForTheFirstGeneration) {
  net.rewrite = [&](Flight& flight) {
    if (header_of(flight).kind != DatagramKind::kHello) return;
    Hello hello = decode_hello(flight.bytes).value();
    hello.public_key.reset();
    flight.bytes = encode_hello(hello, net[0].settings.keys[0]);
  };
  start(true);
  EXPECT_TRUE(is_up_and_encrypted());
  EXPECT_EQ(readable, 0U);
}

TEST_P(Encryption, ItsKeysDoNotOutliveTheSharedKey) {
  start(true);
  net[near].settings.keys[0].secret[1] = 1;
  net.apply_settings(near);
  net.run(2s);
  EXPECT_EQ(port(near).status, LinkStatus::kDown);
  EXPECT_TRUE(went_down_for(near, LinkCause::kNoKeys));
}

TEST_P(Encryption, APlainLinkSendsNoNote) {
  lose = [](const Flight& flight) {
    EXPECT_FALSE(is_note(flight) || is_encrypted(header_of(flight)));
    return false;
  };
  start(false);
  EXPECT_EQ(port(near).status, LinkStatus::kUp);
}

}  // namespace
}  // namespace plantain
