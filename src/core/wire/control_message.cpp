#include "core/wire/control_message.hpp"

#include <algorithm>

namespace plantain {
namespace {

enum class ItemType : std::uint8_t {
  kAdvert = 1,
  kSummary = 2,
  kRun = 3,
  kPiece = 4,
  kLinkSummary = 5,
  kStopping = 6,
  kHadDrained = 7
};

constexpr std::size_t kMostPieces = (kMaxAdvertSize + kPieceSize - 1) / kPieceSize;

void begin_item(Bytes& out, ItemType type, std::size_t size) {
  append(out, type, static_cast<std::uint16_t>(size));
}

Status read_status(ByteReader& reader) {
  const auto flags = reader.read<std::uint8_t>();
  return {.synced = (flags & 1) != 0,
          .waiting = (flags & 2) != 0,
          .leaving = (flags & 4) != 0,
          .same_wiring = (flags & 8) != 0,
          .drained = (flags & 16) != 0,
          .lateness = static_cast<std::uint8_t>(flags >> 5),
          .link_status = reader.read<std::uint8_t>(),
          .acknowledged = reader.read<std::uint64_t>(),
          .acknowledged_bits = reader.read<std::uint64_t>(),
          .database_digest = reader.read<std::uint64_t>()};
}

std::optional<Summary> decode_summary(ByteView item, bool without_prefixes) {
  ByteReader reader(item);
  Summary summary{.range = {reader.read<std::uint32_t>(), reader.read<std::uint32_t>(), without_prefixes}};
  std::uint64_t lowest_next = summary.range.first;
  while (!reader.at_end()) {
    const SummaryEntry entry{{reader.read<RouterId>(), reader.read<std::uint16_t>()},
                             {reader.read<Sequence>(), reader.read<std::uint32_t>()}};
    const std::uint64_t number = KeyRange::number_of(entry.key);
    if (number < lowest_next || number > summary.range.last) return std::nullopt;
    lowest_next = number + 1;
    summary.entries.push_back(entry);
  }
  if (!reader.ok() || summary.range.first > summary.range.last) return std::nullopt;
  return summary;
}

std::optional<AdvertPiece> decode_piece(ByteView item) {
  ByteReader reader(item);
  AdvertPiece piece{{reader.read<RouterId>(), reader.read<std::uint16_t>()},
                    {reader.read<Sequence>(), reader.read<std::uint32_t>()},
                    reader.read<std::uint8_t>(),
                    reader.read<std::uint8_t>()};
  const std::size_t size = item.size() - kSummaryEntrySize - 2;
  if (reader.at_end() || size > kPieceSize || piece.index >= piece.count || piece.count > kMostPieces)
    return std::nullopt;
  append_bytes(piece.content, reader.take(size));
  return piece;
}

template <typename Item>
bool keep(std::optional<Item> item, std::vector<Item>& items) {
  if (item) items.push_back(std::move(*item));
  return item.has_value();
}

bool is_run(AdvertKey first, std::size_t more) {
  return first.holds_prefixes() && first.part + more < kLoadPart;
}

bool extend(std::vector<Advert>& adverts, std::size_t parts) {
  if (!is_run(adverts.back().key(), parts)) return false;
  for (; parts > 0; --parts) adverts.push_back(adverts.back().renumbered(adverts.back().key().next().part));
  return true;
}

bool extend(Summary& summary, std::size_t parts) {
  std::vector<SummaryEntry>& entries = summary.entries;
  if (entries.empty() || !is_run(entries.back().key, parts) ||
      KeyRange::number_of(entries.back().key) + parts > summary.range.last)
    return false;
  for (; parts > 0; --parts) entries.push_back({entries.back().key.next(), entries.back().version});
  return true;
}

bool extend(ControlMessage& message, ItemType last, std::size_t parts) {
  return last == ItemType::kAdvert ? extend(message.adverts, parts)
                                   : last == ItemType::kSummary && extend(message.summaries.back(), parts);
}

}  // namespace

void append_status(Bytes& out, const Status& status) {
  const std::uint8_t flags = (status.synced ? 1 : 0) | (status.waiting ? 2 : 0) | (status.leaving ? 4 : 0) |
                             (status.same_wiring ? 8 : 0) | (status.drained ? 16 : 0) | status.lateness << 5;
  append(out, flags, status.link_status, status.acknowledged, status.acknowledged_bits,
         status.database_digest);
  if (status.stops_within_ms != 0) {
    begin_item(out, ItemType::kStopping, sizeof status.stops_within_ms);
    append(out, status.stops_within_ms);
  }
  if (status.receiver_had_drained) begin_item(out, ItemType::kHadDrained, 0);
}

void append_summary(Bytes& out, const Summary& summary) {
  begin_item(out, summary.range.without_prefixes ? ItemType::kLinkSummary : ItemType::kSummary,
             kSummaryOverhead - kItemOverhead + summary.entries.size() * kSummaryEntrySize);
  append(out, summary.range.first, summary.range.last);
  for (const auto& [key, version] : summary.entries) {
    append(out, key.origin, key.part, version.sequence, version.content_hash);
  }
}

void append_advert(Bytes& out, const Advert& advert) {
  begin_item(out, ItemType::kAdvert, advert.bytes().size());
  append_bytes(out, advert.bytes());
}

void append_run(Bytes& out, std::size_t parts) {
  if (parts == 0) return;
  begin_item(out, ItemType::kRun, kRunSize - kItemOverhead);
  append(out, static_cast<std::uint16_t>(parts));
}

std::size_t piece_count(const Advert& advert) {
  return (advert.bytes().size() - kSummaryEntrySize + kPieceSize - 1) / kPieceSize;
}

void append_piece(Bytes& out, const Advert& advert, std::size_t index) {
  const ByteView rest = advert.bytes().subspan(kSummaryEntrySize + index * kPieceSize);
  const ByteView content = rest.first(std::min(rest.size(), kPieceSize));
  begin_item(out, ItemType::kPiece, kSummaryEntrySize + 2 + content.size());
  append_bytes(out, advert.bytes().first(kSummaryEntrySize));
  append(out, static_cast<std::uint8_t>(index), static_cast<std::uint8_t>(piece_count(advert)));
  append_bytes(out, content);
}

std::optional<ControlMessage> decode_control_message(ByteView body) {
  ByteReader reader(body);
  ControlMessage message{.status = read_status(reader)};
  ItemType last{};
  std::size_t parts_in_runs = 0;
  while (!reader.at_end()) {
    const auto type = reader.read<ItemType>();
    const ByteView item = reader.take(reader.read<std::uint16_t>());
    // Other types are skipped, so that a later version may add some.
    if (type == ItemType::kAdvert && !keep(Advert::decode(item), message.adverts)) return std::nullopt;
    if ((type == ItemType::kSummary || type == ItemType::kLinkSummary) &&
        !keep(decode_summary(item, type == ItemType::kLinkSummary), message.summaries))
      return std::nullopt;
    if (type == ItemType::kPiece && !keep(decode_piece(item), message.pieces)) return std::nullopt;
    if (type == ItemType::kRun) {
      const std::size_t parts = ByteReader(item).read<std::uint16_t>();
      parts_in_runs += parts;
      if (parts == 0 || parts_in_runs > kMostPartsInRuns || !extend(message, last, parts))
        return std::nullopt;
    }
    if (type == ItemType::kStopping) message.status.stops_within_ms = ByteReader(item).read<std::uint16_t>();
    message.status.receiver_had_drained |= type == ItemType::kHadDrained;
    last = type;
  }
  if (!reader.ok()) return std::nullopt;
  return message;
}

}  // namespace plantain
