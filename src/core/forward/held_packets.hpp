// Packets that a newer table may let through, kept in order of arrival: those that the trail rule stops, in
// case this router's routes are merely behind its neighbour's (rule P2), and those that wait for a link (M7).
#pragma once

#include <algorithm>

#include "common/base/pages.hpp"
#include "common/base/time.hpp"
#include "core/forward/counters.hpp"
#include "core/wire/data_record.hpp"

namespace plantain {

// The news may have to wait out a stall of 200 ms, and then be sent again.
inline constexpr Duration kLongestHold = 300ms;

class HeldPackets {
 public:
  struct Arrival {
    PortNumber port{};
    Downgrade mark{};
    bool is_taken_back = false;
  };

  explicit HeldPackets(std::size_t most_bytes) : memory_(most_bytes) {}

  bool empty() const { return used_ == 0; }

  // False if there is no room.
  bool add(const Record& record, Arrival arrival, Instant deadline = kNever) {
    const std::size_t size = sizeof(Label) + record.header.size;
    if (size > memory_.size() - used_) return false;
    std::uint8_t* const at = memory_.data() + used_;
    store(at, Label{deadline, arrival});
    store(at + sizeof(Label), record.header);
    std::ranges::copy(record.rest(),
                      std::ranges::copy(record.lead(), at + sizeof(Label) + sizeof(RecordHeader)).out);
    used_ += size;
    return true;
  }

  // Keeps those for which stays(record, arrival, deadline) is true. It may set the deadline.
  template <typename Stays>
  void sift(Stays stays) {
    std::size_t kept = 0;
    for (std::size_t from = 0; from < used_;) {
      std::uint8_t* const at = memory_.data() + from;
      auto label = load<Label>(at);
      const ByteView bytes(at + sizeof label, load<RecordHeader>(at + sizeof label).size);
      const std::size_t size = sizeof label + bytes.size();
      from += size;
      Record record;
      split_record(bytes, record);
      if (!stays(record, label.arrival, label.deadline)) continue;
      store(at, label);
      if (at != memory_.data() + kept) std::memmove(memory_.data() + kept, at, size);
      kept += size;
    }
    used_ = kept;
  }

 private:
  struct Label {
    Instant deadline;
    Arrival arrival;
  };

  ScratchBuffer memory_;
  std::size_t used_ = 0;
};

}  // namespace plantain
