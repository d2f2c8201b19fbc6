#include "core/wire/pair_note.hpp"

#include <algorithm>

namespace plantain {
namespace {

static_assert(sizeof(PairNote::Question) == 16 && sizeof(PairNote::Answer) == 56 && sizeof(TimedPacket) == 16,
              "copied to and from the wire as they are");

// So that sums of a few cannot overflow.
bool are_sane_times(std::initializer_list<Micros> times) {
  return std::ranges::all_of(times, [](Micros time) { return time > -(1LL << 56) && time < 1LL << 56; });
}

}  // namespace

Bytes encode_pair_note(const PairNote& note) {
  Bytes bytes;
  append(bytes, note.head);
  if (note.head.is_answer == 0) return bytes;
  append(bytes, note.answer);
  for (std::uint8_t index = 0; index < kTrafficClasses; ++index) {
    const auto& [delivered, before_absence, timed] = note.classes[index];
    if (delivered[0] + delivered[1] == 0) continue;
    append(bytes, index, static_cast<std::uint8_t>(timed.size()), delivered, before_absence);
    for (const TimedPacket& packet : timed) append(bytes, packet);
  }
  return bytes;
}

std::optional<PairNote> decode_pair_note(ByteView bytes) {
  ByteReader reader(bytes);
  PairNote note{reader.read<PairNote::Question>()};
  if (note.head.is_answer != 0) note.answer = reader.read<PairNote::Answer>();
  const auto& [asked, heard, wall_lead, born, first_packet, absent_from, absent_until] = note.answer;
  bool is_sane = are_sane_times(
      {note.head.sent, asked, heard, wall_lead, born, first_packet, absent_from, absent_until});
  while (note.head.is_answer != 0 && !reader.at_end()) {
    const auto [index, count] = reader.read<std::array<std::uint8_t, 2>>();
    if (index >= kTrafficClasses || count > PairNote::kMostTimed) return std::nullopt;
    auto& [delivered, before_absence, timed] = note.classes[index];
    delivered = reader.read<decltype(delivered)>();
    before_absence = reader.read<decltype(before_absence)>();
    timed.resize(count);
    for (TimedPacket& packet : timed) is_sane &= are_sane_times({(packet = reader.read<TimedPacket>()).at});
  }
  return reader.ok() && is_sane ? std::optional(std::move(note)) : std::nullopt;
}

}  // namespace plantain
