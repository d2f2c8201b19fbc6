// The body of a report: what one end of a lane tells the other about its data. Every field is a fact that
// stays true, so reports may be lost, reordered or sent round by another way. docs/reference/wire-data.md has
// the layout.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "common/base/bytes.hpp"
#include "core/wire/traffic_class.hpp"

namespace plantain {

// Both ends are included.
struct CounterRange {
  std::uint64_t first = 0;
  std::uint64_t last = 0;

  bool operator==(const CounterRange&) const = default;
};

// When the highest datagram came, by the receiver's clock, and how long it has waited to be acknowledged.
struct [[gnu::packed]] ArrivalTime {
  static constexpr std::uint16_t kUnknown = UINT16_MAX;

  std::uint32_t microseconds = 0;
  std::uint16_t held_microseconds = kUnknown;

  bool is_known() const { return held_microseconds != kUnknown; }
};

struct Acknowledgement {
  std::uint64_t highest = 0;
  // Of the counters just below `highest`, this many are left out because their gaps did not fit.
  std::uint32_t undescribed = 0;
  ArrivalTime arrival;
  std::uint64_t fence = 0;         // No counter up to this will be accepted any more.
  std::vector<CounterRange> gaps;  // In order. All else up to `highest` needs no sending.
  std::size_t mapped = 0;          // So many of the last gaps travel as a bitmap, which a reader may skip.
};

// Asks for a report at once.
struct Poll {
  std::uint32_t number = 0;                // From 1.
  std::uint64_t stamp = 0;                 // The sender's own, to be echoed.
  std::optional<std::uint32_t> last_sent;  // The low bits of the stream's highest counter. It is not echoed.
};

struct PollAnswer {
  Poll poll;
  std::uint32_t polls_heard = 0;
};

// The sender's demands on the receiver.
struct Limits {
  std::uint64_t floor = 0;  // Forget all up to this: it will not be sent again.
  std::uint64_t fence = 0;  // Refuse all up to this, and say which had been accepted.
};

// Asks, by an alternate path, for a sign over the link and an indirect reply by an alternate path (rule L11).
struct IndirectProbe {
  std::uint64_t stamp = 0;  // The sender's own, to be echoed.
  bool is_repeated =
      false;  // The cheapest alternate path may have failed too, so the answer should take several.
  std::uint64_t last_direct =
      0;  // The counter of its last report over the link, before its first indirect probe.
};

struct IndirectReply {
  std::uint64_t stamp = 0;
  bool is_deaf = false;  // That report had not come, and nothing else had just come over the link.
};

struct ClassReport {
  std::optional<Acknowledgement> acknowledgement;
  std::optional<PollAnswer> answer;
  std::optional<Poll> poll;
  std::optional<Limits> limits;
  std::uint32_t duplicates = 0;    // How many datagrams were missed and then came twice, if any.
  std::uint32_t dropped_here = 0;  // How many went missing while the reporter's socket was dropping.
  bool is_overloaded = false;      // The reporter's socket has lately overflowed.
  bool is_behind = false;          // And it cannot keep up.
  std::optional<IndirectProbe>
      indirect_probe;  // These three are of the whole lane, and stand in the first class.
  std::optional<IndirectReply> indirect_reply;
  std::optional<std::uint64_t> grant;  // In bytes a second (rule L9). 0 sets no limit.
};

using LinkReport = std::array<ClassReport, kTrafficClasses>;

// So that a report on every class fits the smallest MTU.
inline constexpr std::size_t kMostGapsInReport = 100;
inline constexpr std::size_t kMostCountersMapped = 1536;

void append_link_report(Bytes& out, const LinkReport& report);
// Zeros may follow the items, as padding.
std::optional<LinkReport> decode_link_report(ByteView body);

}  // namespace plantain
