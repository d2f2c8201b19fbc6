// Another router sends a meter any notes. Whatever they claim, it accounts for no more than was sent.
#include "core/forward/pair_meter.hpp"
#include "fuzzer.hpp"

namespace plantain {

std::vector<Bytes> seeds() {
  PairNote answer{{.sent = 30, .is_answer = 1}, {.asked = 10, .heard = 20, .first_packet = 1LL << 40}};
  answer.classes[0] = {{3, 1}, {1, 0}, {{7, 15}}};
  return {series_of({encode_pair_note({}), encode_pair_note(answer)})};
}

bool decode(ByteView input) {
  constexpr RouterId kPeer{2};
  Instant now{1h};
  PairBook book(1);
  PairMeter meter(
      book, [](RouterId) { return true; }, 0, now);
  PairPeer& peer = book.peer(kPeer);
  std::uint64_t sent = 0;
  bool is_well_formed = false;
  for (const Bytes& note : messages_in(input)) {
    is_well_formed |= decode_pair_note(note).has_value();
    peer.tallies[0].sent[0][peer.orders[0] & 1].add(5);
    sent += 5;
    book.tell({PairBook::Event::Kind::kSent, &peer, {}, {7, micros(now)}});
    meter.tick(now += 8s, {});
    meter.catch_up(kPeer, now);
    book.tell({PairBook::Event::Kind::kNote, &peer, {}, {.at = micros(now)}, note});
    for (const auto& [to, reply] : meter.tick(now += 1s, {}))
      require(decode_pair_note(reply).has_value(), "it sends only what it would accept");
    for (const PairStats& row : meter.stats(now))
      require(row.total.sent() <= sent && row.delay.value_or(0) >= 0, "its figures are possible");
  }
  return is_well_formed;
}

}  // namespace plantain
