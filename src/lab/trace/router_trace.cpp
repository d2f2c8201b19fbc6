#include "lab/trace/router_trace.hpp"

#include <algorithm>
#include <array>

#include "core/wire/accusations.hpp"

namespace plantain {
namespace {

constexpr Duration kBetweenTurnsNoted = 250ms;

ControlRecord advert_record(ControlKind kind, AdvertKey key, AdvertVersion version, Instant now,
                            PortNumber port) {
  return {now, version.sequence, version.content_hash, key.origin, key.part, kind, port};
}

}  // namespace

void VisitWriter::record_stamp(const Visit& visit, ByteView path_id) {
  constexpr std::size_t kFixed = sizeof visit + sizeof(std::uint16_t);
  std::array<std::uint8_t, TraceLog::kLongestRecord> record;
  const std::size_t length = std::min(path_id.size(), record.size() - kFixed);
  store(record.data(), visit);
  store(record.data() + sizeof visit, static_cast<std::uint16_t>(length));
  std::copy_n(path_id.begin(), length, record.begin() + kFixed);
  log_.append(ByteView(record).first(kFixed + length));
}

ControlWriter::ControlWriter(const std::filesystem::path& folder, RouterId router, AdvertTracing tracing,
                             Instant now)
    : log_(folder, LogKind::kControl, router), tracing_(tracing) {
  log_.append(bytes_of(ControlRecord{.time = now, .kind = ControlKind::kStarted, .tracing = tracing}));
}

void ControlWriter::record(const LinkStateEvent& event, Instant now) {
  if (const auto* link = std::get_if<LinkChanged>(&event)) {
    log_.append(bytes_of(ControlRecord{.time = now,
                                       .content_hash = link->session,
                                       .kind = ControlKind::kLinkChanged,
                                       .port = link->port,
                                       .from = raw(link->from),
                                       .to = raw(link->to),
                                       .cause = raw(link->cause)}));
  }
  const auto* stored = std::get_if<AdvertStored>(&event);
  if (stored != nullptr && stored->made != nullptr && stored->key.holds_links() &&
      !stored->made->is_retired())
    record_links(*stored->made, now);
  if (stored != nullptr && tracing_ != AdvertTracing::kNone) {
    log_.append(
        bytes_of(advert_record(ControlKind::kAdvertStored, stored->key, stored->version, now, stored->from)));
  }
  if (const auto* sent = std::get_if<AdvertSent>(&event); sent && tracing_ == AdvertTracing::kStoredAndSent) {
    log_.append(bytes_of(advert_record(ControlKind::kAdvertSent, sent->key, sent->version, now, sent->port)));
  }
}

void ControlWriter::record_links(const Advert& advert, Instant now) {
  for (const AdvertLink link : advert.links()) {
    log_.append(bytes_of(ControlRecord{.time = now,
                                       .content_hash = link.cost,
                                       .kind = ControlKind::kLinkListed,
                                       .port = link.port,
                                       .to = raw(link.condition)}));
  }
  for (const auto& [router, sequence] : accusations_in(advert)) {
    log_.append(bytes_of(ControlRecord{
        .time = now, .sequence = sequence, .origin = router, .kind = ControlKind::kAccusationListed}));
  }
  ControlRecord record =
      advert_record(ControlKind::kLinksAdvertised, advert.key(), advert.version(), now, {});
  record.to = advert.is_drained() ? 1 : 0;
  log_.append(bytes_of(record));
}

void ControlWriter::end_turn(Instant now) {
  if (now < next_turn_noted_ || tracing_ == AdvertTracing::kNone) return;
  next_turn_noted_ = now + kBetweenTurnsNoted;
  log_.append(bytes_of(ControlRecord{.time = now, .kind = ControlKind::kTurnEnded}));
}

}  // namespace plantain
