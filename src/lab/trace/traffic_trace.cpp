#include "lab/trace/traffic_trace.hpp"

#include <algorithm>
#include <limits>

namespace plantain {
namespace {

// A packet that is less late than this counts as sent when it was due.
constexpr Duration kOnTime = 500us;
// Coarse steps keep a packed log small.
constexpr Duration kLateStep = 100us;

std::int32_t clamped_microseconds(Duration duration) {
  using Limits = std::numeric_limits<std::int32_t>;
  return static_cast<std::int32_t>(std::clamp<std::int64_t>(duration / 1us, Limits::min(), Limits::max()));
}

}  // namespace

void SentWriter::sent(std::uint64_t packet, Duration late) {
  if (late >= kOnTime) {
    log_.append(bytes_of(
        SentSpan{packet, 1, static_cast<std::uint32_t>(clamped_microseconds(late - late % kLateStep))}));
  }
  SentSpan& span = open_[static_cast<std::uint32_t>(packet >> 32)];
  if (span.first + span.count != packet) {
    if (span.count != 0) log_.append(bytes_of(span));
    span = {packet};
  }
  ++span.count;
}

void SentWriter::flush() {
  for (auto& [high_half, span] : open_) {
    if (span.count != 0) log_.append(bytes_of(span));
    span = {span.first + span.count};
  }
}

void ArrivalWriter::arrived(std::uint64_t packet, RouterId router, Duration transit) {
  log_.append(bytes_of(Arrival{packet, clamped_microseconds(transit), router}));
}

}  // namespace plantain
