// Joins the pieces of one stream's records that span datagrams, in whatever order they come. Duplicates are
// gone already, so a record is whole when its pieces add up to its size. A piece is acknowledged with its
// datagram, so it is kept for as long as the rest can come: at most two records for each gap.
#pragma once

#include <map>
#include <memory>

#include "core/link/arq/arrivals.hpp"
#include "core/wire/data_record.hpp"

namespace plantain {

class Reassembler {
 public:
  // Only a neighbour that never finishes its records comes to this.
  static constexpr std::size_t kMostPartials = 2 * Arrivals::kMostGaps + kMostDatagramsBack;

  struct Partial {
    std::uint16_t received = 0;
    std::uint16_t size = 0;  // 0 until the header has come.
    bool is_congested = false;
    Bytes bytes;
  };

  // At most one record begins in a datagram and ends in another, so that datagram's counter, `first`, names
  // it. The piece at offset 0 holds the whole header, and every piece ends within kMaxRecordSize. Returns the
  // record if this was its last piece; it lasts until the next call.
  const Partial* add(std::uint64_t first, std::size_t offset, ByteView piece, bool is_congested);

  // No datagram up to `settled` can come any more. Returns how many of the records given up began after
  // `fence`: the sender has taken the others back.
  std::size_t give_up(std::uint64_t settled, std::uint64_t fence);

 private:
  // On a sound link only this one is ever used.
  std::unique_ptr<Partial> newest_;
  std::uint64_t newest_name_ = 0;  // 0: unused.
  std::map<std::uint64_t, std::unique_ptr<Partial>> older_;
};

}  // namespace plantain
