// A worker's part in rule P11: it colours and counts customers' packets at both edges, and carries notes.
#pragma once

#include "core/forward/ecn.hpp"
#include "core/forward/next_hop.hpp"
#include "core/forward/pair_book.hpp"
#include "core/link/links.hpp"

namespace plantain {

class PairCounter {
 public:
  // Without a book it only passes notes on.
  PairCounter(PairBook* book, unsigned worker, const ForwardingTable& table, Links& links, NextHop& next_hop)
      : book_(book), worker_(worker), table_(table), links_(links), next_hop_(next_hop) {}

  // At the ingress, as it joins a link's queue or is dropped.
  void count_entry(Record& record, std::uint8_t tos, PacketDrop drop) {
    if (drop == PacketDrop::kHandedBack) return;
    if (drop != PacketDrop::kNone) return count_refused(record.header.egress, record.payload);
    if (colour(record.header, tos, 1)) return;
    record.header.flags |= time_departure(record.payload, record.header.egress, record.header.waited);
  }
  // False, with nothing done, if the first of them must be timed and so go alone.
  bool colour(RecordHeader& header, std::uint8_t tos, std::size_t packets) {
    const Slot* slot = slot_of(header.egress);
    if (slot == nullptr) return true;
    const std::size_t traffic_class = raw(class_of(tos));
    const std::uint8_t order = slot->peer->orders[traffic_class].load(std::memory_order_relaxed);
    if (order >= PairPeer::kTimeNext) [[unlikely]]
      return false;
    header.flags |= order * RecordHeader::kColour;
    slot->tally->sent[traffic_class][order].add(packets);
    return true;
  }
  // Its first link has handed it back, and it will be counted anew.
  void take_back(Record& record) {
    const bool colour = (record.header.flags & RecordHeader::kColour) != 0;
    record.header.flags &= ~RecordHeader::kColour;
    if (const Slot* slot = slot_of(record.header.egress))
      slot->tally->sent[raw(class_of(tos_of(record.payload)))][colour].add(-1);
  }
  void count_refused(RouterId egress, ByteView packet);

  void count_delivered(RouterId ingress, const Record& record, std::size_t packets) {
    const Slot* slot = slot_of(ingress);
    if (slot == nullptr) return;
    const std::size_t traffic_class = raw(class_of(tos_of(record.payload)));
    const bool colour = (record.header.flags & RecordHeader::kColour) != 0;
    slot->tally->delivered[traffic_class][colour].add(packets);
    if (slot->peer->to_time[traffic_class][colour].load(std::memory_order_relaxed) > 0) [[unlikely]]
      time_arrival(*slot->peer, record.payload, colour);
  }

  void send_note(RouterId to, Bytes note);
  void carry(Record note);

 private:
  struct Slot {
    PairPeer* peer = nullptr;
    PairTally* tally = nullptr;
  };

  const Slot* slot_of(RouterId router) {
    const bool is_known = raw(router) < slots_.size() && slots_[raw(router)].peer != nullptr;
    return is_known ? &slots_[raw(router)] : add_slot(router);
  }
  // Null for what is not counted.
  [[gnu::cold]] const Slot* add_slot(RouterId router);
  // Returns its flag.
  [[gnu::cold]] std::uint8_t time_departure(ByteView packet, RouterId egress, std::uint8_t waited);
  [[gnu::cold]] void time_arrival(PairPeer& peer, ByteView packet, bool colour);

  PairBook* const book_;
  const unsigned worker_;
  const ForwardingTable& table_;
  Links& links_;
  NextHop& next_hop_;
  std::vector<Slot> slots_;  // By router id.
};

}  // namespace plantain
