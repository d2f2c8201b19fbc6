#include "core/forward/pair_counter.hpp"

#include <xxhash.h>

namespace plantain {
namespace {

constexpr Duration kLongestQueueForNotes = 1s;

}  // namespace

const PairCounter::Slot* PairCounter::add_slot(RouterId router) {
  if (book_ == nullptr || router == RouterId::kNone || router == table_.self) return nullptr;
  slots_.resize(std::max<std::size_t>(slots_.size(), raw(router) + 1));
  PairPeer& peer = book_->peer(router);
  return &(slots_[raw(router)] = {&peer, &peer.tallies.at(worker_)});
}

std::uint8_t PairCounter::time_departure(ByteView packet, RouterId egress, std::uint8_t waited) {
  const auto [peer, tally] = slots_[raw(egress)];
  const TrafficClass traffic_class = class_of(tos_of(packet));
  const std::uint8_t order = peer->orders[raw(traffic_class)].fetch_and(1);
  const bool is_timed = order >= PairPeer::kTimeNext;  // Or else another worker's packet was.
  const bool colour = ((order & 1) != 0) != is_timed;
  tally->sent[raw(traffic_class)][colour].add();
  const Micros entered = micros(links_.now() - waited * RecordHeader::kWaitedUnit);
  if (is_timed)
    book_->tell({PairBook::Event::Kind::kSent,
                 peer,
                 traffic_class,
                 {XXH3_64bits(packet.data(), packet.size()), entered}});
  return colour ? RecordHeader::kColour : 0;
}

void PairCounter::time_arrival(PairPeer& peer, ByteView packet, bool colour) {
  const TrafficClass traffic_class = class_of(tos_of(packet));
  if (peer.to_time[raw(traffic_class)][colour]-- <= 0) return;
  book_->tell({PairBook::Event::Kind::kDelivered,
               &peer,
               traffic_class,
               {XXH3_64bits(packet.data(), packet.size()), micros(links_.now())}});
}

void PairCounter::count_refused(RouterId egress, ByteView packet) {
  if (const Slot* slot = slot_of(egress)) slot->tally->refused[raw(class_of(tos_of(packet)))].add();
}

void PairCounter::send_note(RouterId to, Bytes note) {
  store(&note[offsetof(PairNote::Question, sent)], micros(links_.now()));
  const auto size = static_cast<std::uint16_t>(sizeof(RecordHeader) + note.size());
  Record record{{.size = size, .kind = RecordKind::kPairNote, .egress = to}, {}, note};
  record.address_to({to});
  carry(record);
}

// It takes the default class, since an underlay may shut out any other. A full link must not hide its own
// loss, so the queue does not judge it. It is no traffic, and so is never held or counted.
void PairCounter::carry(Record note) {
  if (note.header.egress == table_.self) {
    const Slot* from = note.trail.hops() != 0 ? slot_of(note.trail[0].router) : nullptr;
    if (from == nullptr || note.payload.empty()) return;
    return book_->tell({PairBook::Event::Kind::kNote,
                        from->peer,
                        {},
                        {.at = micros(links_.now())},
                        Bytes(note.payload.begin(), note.payload.end())});
  }
  const PortNumber port = next_hop_.decide(note).port;
  if (port == PortNumber::kNone || table_.failed_links->contains({table_.self, port})) return;
  DataLink& link = *links_.at(port);
  ClassQueue& queue = *link.queue_as_before(note, 0, true);
  if (queue.stream.queue_delay(links_.now()) < kLongestQueueForNotes)
    link.send(queue, note, {table_.self, port}, 0);
}

}  // namespace plantain
