// Lets links' queues take whole datagrams, and only as many as they have room for (rule P5).
#pragma once

#include "core/forward/fragment_fates.hpp"
#include "core/forward/owed_fragments.hpp"
#include "core/link/data_link.hpp"

namespace plantain {

class FragmentAdmission {
 public:
  // As DataLink::queue_for(). `rate` is the link's in bytes a second, or 0 if none is known.
  ClassQueue* queue_for(DataLink& link, double rate, Record& record, std::uint8_t tos, Instant now);
  // Returns when to call again, if ever.
  Instant age(Instant now);

 private:
  std::size_t bytes_after(const Fragment& piece) const;

  FragmentFates fates_;
  absl::btree_map<std::pair<PortNumber, TrafficClass>, OwedFragments> owed_;
  std::uint32_t last_unstated_size_ = 0;  // The best guess for the next datagram that states none.
};

}  // namespace plantain
