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
  // A stream that keeps this much sends no frame. So nor does a sound neighbour come to kMostBytes.
  static constexpr std::size_t kMostBytesOfFrames = 64 << 20;
  static constexpr std::size_t kMostBytes = kMostPartials * kMaxRecordSize + kMostBytesOfFrames;

  struct Partial {
    std::uint16_t received = 0;
    std::uint16_t size = 0;    // 0 until the header has come.
    std::uint16_t extent = 0;  // Of the bytes that it needs, as far as is known.
    std::uint16_t first_piece = 0;
    std::uint8_t marks = 0;  // Pieces that were CE.
    Bytes bytes;
  };

  // At most one record begins in a datagram and ends in another, so that datagram's counter, `first`, names
  // it. The piece at offset 0 holds the whole header, and every piece ends within kMaxFrameRecordSize.
  // Returns the record if this was its last piece; it lasts until the next call.
  const Partial* add(std::uint64_t first, std::size_t offset, ByteView piece, bool is_congested);

  // No datagram up to `settled` can come any more. Returns how many of the packets given up began after
  // `fence`: the sender has taken the others back.
  std::size_t give_up(std::uint64_t settled, std::uint64_t fence);

 private:
  void turn_to(std::uint64_t first);
  std::unique_ptr<Partial> take(std::map<std::uint64_t, std::unique_ptr<Partial>>::iterator older);

  // On a sound link only this one is ever used.
  std::unique_ptr<Partial> newest_;
  std::uint64_t newest_name_ = 0;  // 0: unused.
  std::map<std::uint64_t, std::unique_ptr<Partial>> older_;
  std::size_t older_bytes_ = 0;
};

}  // namespace plantain
