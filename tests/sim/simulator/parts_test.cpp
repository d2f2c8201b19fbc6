#include <gtest/gtest.h>

#include <algorithm>

#include "lab/emulation/random.hpp"
#include "lab/sim/agenda.hpp"
#include "lab/sim/nonce_checker.hpp"
#include "lab/sim/socket.hpp"

namespace plantain::sim {
namespace {

constexpr Instant at(Duration time) { return Instant{} + time; }

std::vector<int> read_marks(Socket& socket, Duration now) {
  std::vector<Datagram> batch;
  socket.read(at(now), batch);
  std::vector<int> marks(batch.size());
  std::transform(batch.begin(), batch.end(), marks.begin(), [](const Datagram& d) { return d.bytes[0]; });
  return marks;
}

TEST(Agenda, NamesTheEarliestActorAndTheLowestAmongEquals) {
  Random random(1);
  std::vector<Instant> times(37, kNever);
  Agenda agenda(times.size());
  for (int step = 0; step < 2000; ++step) {
    const auto actor = static_cast<std::uint32_t>(random.below(times.size()));
    times[actor] = at(Duration(random.below(20)));
    agenda.set(actor, times[actor]);
    const auto earliest = std::min_element(times.begin(), times.end());
    ASSERT_EQ(agenda.first().at, *earliest);
    ASSERT_EQ(agenda.first().actor, earliest - times.begin());
  }
}

TEST(Socket, GivesWhatHasArrivedInOrderOfArrival) {
  Socket socket(1 << 20);
  socket.expect({at(3ms), PortNumber{1}, {3}});
  socket.expect({at(1ms), PortNumber{1}, {1}});
  socket.expect({at(2ms), PortNumber{2}, {2}});
  EXPECT_EQ(read_marks(socket, 2ms), (std::vector{1, 2}));
  EXPECT_EQ(socket.next_arrival(), at(3ms));
}

TEST(Socket, DropsTheNewestWhileNobodyReads) {
  Socket socket(2000);
  for (std::uint8_t i = 1; i <= 5; ++i) socket.expect({at(i * 1ms), PortNumber{1}, Bytes(1000, i)});
  EXPECT_EQ(read_marks(socket, 4ms), (std::vector{1, 2}));
  EXPECT_EQ(socket.overflows(), 2);
  EXPECT_EQ(read_marks(socket, 5ms), (std::vector{5}));
}

TEST(Socket, AGroupHoldsAsMuchAsItsBuffersAndNoMore) {
  Socket socket(10 * 768, 4);
  for (int i = 0; i < 200; ++i) socket.expect({Instant(i * 1us), PortNumber{1}, {}});
  std::vector<Datagram> batch;
  socket.read(Instant(1s), batch);
  EXPECT_EQ(batch.size(), 40);
  EXPECT_EQ(socket.overflows(), 160);
}

TEST(Socket, ACutLosesOnlyWhatItsOwnFibreStillCarries) {
  Socket socket(1 << 20);
  socket.expect({at(1ms), PortNumber{1}, {1}});
  socket.expect({at(3ms), PortNumber{1}, {2}});
  socket.expect({at(3ms), PortNumber{2}, {3}});
  socket.lose_in_flight(PortNumber{1}, at(2ms));
  EXPECT_EQ(read_marks(socket, 9ms), (std::vector{1, 3}));
}

TEST(NonceChecker, NoticesACounterThatARestartedSenderUsesAgainUnderOneKey) {
  const auto send = [](NonceChecker& watch, std::uint8_t key, std::uint8_t body = 0) {
    Bytes datagram;
    append(datagram, DatagramHeader{.kind = DatagramKind::kData, .counter = 1});
    datagram.resize(kHeaderSize + 1 + kTagSize, body);
    SenderNonces(watch).sent_data({.port = PortNumber{1}, .send_key = {.key = {key}}}, datagram);
  };
  NonceChecker watch;
  send(watch, 1);
  send(watch, 2);
  send(watch, 1);  // A repair.
  EXPECT_EQ(watch.repeats(), 0);
  send(watch, 1, 7);
  EXPECT_EQ(watch.repeats(), 1);
}

}  // namespace
}  // namespace plantain::sim
