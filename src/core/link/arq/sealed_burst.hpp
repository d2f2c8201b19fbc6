// What leaves of a burst of kept datagrams. Their bodies stay in plain text, for repairs, take-backs and
// specimens. So a link that encrypts seals them into its worker's room, and any other signs them where they
// lie, which saves a copy.
#pragma once

#include <utility>

#include "core/link/base/link_keys.hpp"

namespace plantain {

class SealedBurst {
 public:
  SealedBurst(LinkKeys& keys, Bytes& room) : keys_(keys), room_(room) {}

  // Each lies just after the last, and was begun no earlier.
  void add(DatagramKind kind, std::uint64_t counter, MutableByteView kept, Instant begun,
           Transmission transmission) {
    const bool is_secret = keys_.is_secret(begun);
    if (size_ == 0) needs_room_ = is_secret;
    PLANTAIN_INVARIANT(needs_room_ || !is_secret);
    if (needs_room_ && room_.size() < size_ + kept.size()) room_.resize(size_ + kept.size());
    start_ = needs_room_ ? room_.data() : kept.data() - size_;
    keys_.seal_into(start_ + size_, kind, counter, kept, transmission, is_secret);
    size_ += kept.size();
  }

  // The next so many bytes, once all have been added.
  ByteView take(std::size_t size) {
    PLANTAIN_INVARIANT(size <= size_);
    size_ -= size;
    return {std::exchange(start_, start_ + size), size};
  }

 private:
  LinkKeys& keys_;
  Bytes& room_;
  std::uint8_t* start_ = nullptr;
  std::size_t size_ = 0;
  bool needs_room_ = false;
};

}  // namespace plantain
