// The body of control and beat datagrams: a status, then any number of items.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "common/base/bytes.hpp"
#include "common/base/time.hpp"
#include "core/wire/advert.hpp"

namespace plantain {

// Lateness is stated in steps that double, so that it seldom changes (rule L9).
inline constexpr std::uint8_t kLastLatenessStep = 7;
constexpr Duration lateness_of(std::uint8_t step) { return step == 0 ? 0us : 12500us * (1 << step); }
// The lowest that covers it, or else the last.
constexpr std::uint8_t lateness_step(Duration lateness) {
  std::uint8_t step = 0;
  while (step < kLastLatenessStep && lateness_of(step) < lateness) ++step;
  return step;
}

struct Status {
  bool synced = false;   // The sender holds all that the receiver's summary listed.
  bool waiting = false;  // It asks for a beat.
  bool leaving = false;
  bool same_wiring = false;      // This port's last session was with the same router.
  bool drained = false;          // The sender's port is.
  std::uint8_t lateness = 0;     // The step of its workers' lateness.
  std::uint8_t link_status = 0;  // The sender's LinkStatus, for operators.

  // Control datagrams received: bit 63 - i stands for counter `acknowledged` - i.
  std::uint64_t acknowledged = 0;
  std::uint64_t acknowledged_bits = 0;
  std::uint64_t database_digest = 0;

  // These two are seldom set, and travel as items.
  std::uint16_t stops_within_ms = 0;  // Of when it first said so. Zero if it is not stopping.
  bool receiver_had_drained = false;  // Its port, in their last session.

  bool operator==(const Status&) const = default;
  bool acknowledges(std::uint64_t counter) const {
    return counter <= acknowledged && acknowledged - counter < 64 &&
           (acknowledged_bits >> (63 - (acknowledged - counter)) & 1) != 0;
  }
};

// Keys in order, as numbers. Both ends are included.
struct KeyRange {
  std::uint32_t first = 0;
  std::uint32_t last = UINT32_MAX;
  bool without_prefixes = false;  // It leaves out the parts for them.

  static std::uint32_t number_of(AdvertKey key) { return std::uint32_t{raw(key.origin)} << 16 | key.part; }
  static AdvertKey key_of(std::uint32_t number) {
    return {static_cast<RouterId>(number >> 16), static_cast<std::uint16_t>(number)};
  }
};

struct SummaryEntry {
  AdvertKey key;
  AdvertVersion version;
};

// Everything that the sender holds within a range, in order of key.
struct Summary {
  KeyRange range;
  std::vector<SummaryEntry> entries;
};

// Of an advertisement's content, which is cut every kPieceSize bytes.
struct AdvertPiece {
  AdvertKey key;
  AdvertVersion version;
  std::uint8_t index = 0;
  std::uint8_t count = 0;
  Bytes content;
};

struct ControlMessage {
  Status status;
  std::vector<Summary> summaries;
  std::vector<Advert> adverts;
  std::vector<AdvertPiece> pieces;

  bool has_items() const { return !summaries.empty() || !adverts.empty() || !pieces.empty(); }
};

inline constexpr std::size_t kItemOverhead = 3;
inline constexpr std::size_t kSummaryOverhead = kItemOverhead + 8;
inline constexpr std::size_t kSummaryEntrySize = 16;
inline constexpr std::size_t kRunSize = kItemOverhead + 2;
inline constexpr std::size_t kPieceSize = 400;
// Over all the runs of a datagram, which bounds the work that one can cause.
inline constexpr std::size_t kMostPartsInRuns = 256;

void append_status(Bytes& out, const Status& status);
void append_summary(Bytes& out, const Summary& summary);
void append_advert(Bytes& out, const Advert& advert);
// The advertisement just appended, or the summary's last entry, holds for this many more parts (rule F10).
void append_run(Bytes& out, std::size_t parts);
std::size_t piece_count(const Advert& advert);
void append_piece(Bytes& out, const Advert& advert, std::size_t index);

std::optional<ControlMessage> decode_control_message(ByteView body);

}  // namespace plantain
