// A datagram, and a segmented send, holds the records of one strand. So a round's records for links with
// strands wait here, and are queued strand by strand. Each flow keeps its order.
#pragma once

#include <vector>

#include "core/link/data_link.hpp"

namespace plantain {

class StrandSorter {
 public:
  struct Order {
    DataLink* link;
    ClassQueue* queue;
    Address hop;
    Strand strand;
    std::uint8_t tos;
  };

  // Call flush() before the link may end or send.
  void add(const Record& record, const Order& order);
  void flush() {
    if (!entries_.empty()) queue_all();
  }

 private:
  struct Entry {
    Order order;
    RecordHeader header;
    std::uint32_t offset;  // Of the rest of it.
  };

  void queue_all();

  std::vector<Entry> entries_;
  std::vector<std::uint32_t> sorted_;
  Bytes bytes_;
};

}  // namespace plantain
