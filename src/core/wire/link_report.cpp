#include "core/wire/link_report.hpp"

#include <bitset>
#include <span>

namespace plantain {
namespace {

enum class ReportItemType : std::uint8_t {
  kEnd,
  kAcknowledgement,
  kPoll,
  kPollAnswer,
  kLimits,
  kDuplicates,
  kOverloaded,
  kMoreGaps,
  kDroppedHere,
  kGrant,
  kIndirectProbe = 16,
  kIndirectReply
};

template <typename WriteBody>
void append_item(Bytes& out, ReportItemType type, std::size_t traffic_class, WriteBody write_body) {
  append(out, type, static_cast<std::uint8_t>(traffic_class), std::uint16_t{0});
  const std::size_t body = out.size();
  write_body();
  store<std::uint16_t>(&out[body - sizeof(std::uint16_t)], out.size() - body);
}

void append_acknowledgement(Bytes& out, const Acknowledgement& ack) {
  const std::span listed = std::span(ack.gaps).first(ack.gaps.size() - ack.mapped);
  const std::uint32_t unlisted =
      ack.mapped == 0 ? ack.undescribed : ack.highest - ack.gaps[listed.size()].first;
  append(out, ack.highest, unlisted, ack.arrival, ack.fence);
  for (const CounterRange& gap : listed) {
    append(out, static_cast<std::uint32_t>(ack.highest - gap.first),
           static_cast<std::uint32_t>(ack.highest - gap.last));
  }
}

std::optional<Acknowledgement> read_acknowledgement(ByteReader& item) {
  Acknowledgement ack{item.read<std::uint64_t>(), item.read<std::uint32_t>(), item.read<ArrivalTime>(),
                      item.read<std::uint64_t>()};
  if (ack.undescribed > 0 && ack.undescribed >= ack.highest) return std::nullopt;
  for (std::uint64_t furthest = ack.highest; !item.at_end();) {
    const auto first_back = item.read<std::uint32_t>();
    const auto last_back = item.read<std::uint32_t>();
    if (first_back >= furthest || last_back > first_back || last_back == 0) return std::nullopt;
    ack.gaps.push_back({ack.highest - first_back, ack.highest - last_back});
    furthest = last_back;
  }
  return ack;
}

// A bit for each counter from the first that the list leaves out, set if it is missing.
void append_more_gaps(Bytes& out, const Acknowledgement& ack) {
  append(out, ack.undescribed);
  const std::span mapped = std::span(ack.gaps).last(ack.mapped);
  const std::uint64_t start = mapped.front().first;
  const std::size_t bitmap = out.size();
  out.resize(bitmap + (mapped.back().last - start) / 8 + 1);
  for (const CounterRange& gap : mapped) {
    for (std::uint64_t bit = gap.first - start; bit <= gap.last - start; ++bit)
      out[bitmap + bit / 8] |= 1U << bit % 8;
  }
}

bool read_more_gaps(ByteReader& item, Acknowledgement& ack) {
  const auto undescribed = item.read<std::uint32_t>();
  std::uint64_t counter = ack.highest - ack.undescribed;
  if (undescribed >= ack.undescribed || (!ack.gaps.empty() && ack.gaps.back().last >= counter)) return false;
  ack.undescribed = undescribed;
  while (!item.at_end()) {
    const std::bitset<8> bits = item.read<std::uint8_t>();
    for (std::size_t bit = 0; bit < bits.size(); ++bit, ++counter) {
      if (!bits[bit]) continue;
      if (counter >= ack.highest - undescribed) return false;
      if (ack.mapped == 0 || ack.gaps.back().last + 1 < counter) {
        ack.gaps.push_back({counter, counter});
        ++ack.mapped;
      }
      ack.gaps.back().last = counter;
    }
  }
  return true;
}

Poll read_poll(ByteReader& item) { return {item.read<std::uint32_t>(), item.read<std::uint64_t>()}; }

std::optional<std::uint32_t> read_trailing_number(ByteReader rest) {
  const auto number = rest.read<std::uint32_t>();
  return rest.ok() ? std::optional(number) : std::nullopt;
}

// Other types are skipped, and so are bytes after the fixed fields, so that a later version may add some.
bool read_item(ReportItemType type, ByteReader item, ClassReport& report) {
  switch (type) {
    case ReportItemType::kAcknowledgement:
      report.acknowledgement = read_acknowledgement(item);
      return report.acknowledgement && item.ok();
    case ReportItemType::kMoreGaps:
      return report.acknowledgement && read_more_gaps(item, *report.acknowledgement) && item.ok();
    case ReportItemType::kPoll:
      report.poll = read_poll(item);
      report.poll->last_sent = read_trailing_number(item);
      break;
    case ReportItemType::kPollAnswer:
      report.answer = {read_poll(item), item.read<std::uint32_t>()};
      break;
    case ReportItemType::kLimits:
      report.limits = {item.read<std::uint64_t>(), item.read<std::uint64_t>()};
      break;
    case ReportItemType::kDuplicates:
      report.duplicates = item.read<std::uint32_t>();
      break;
    case ReportItemType::kDroppedHere:
      report.dropped_here = item.read<std::uint32_t>();
      break;
    case ReportItemType::kGrant:
      report.grant = item.read<std::uint64_t>();
      break;
    case ReportItemType::kOverloaded:
      report.is_overloaded = true;
      report.is_behind = !item.at_end() && (item.read<std::uint8_t>() & 1) != 0;
      break;
    case ReportItemType::kIndirectProbe:
      report.indirect_probe = {item.read<std::uint64_t>(), (item.read<std::uint8_t>() & 1) != 0,
                               item.read<std::uint64_t>()};
      break;
    case ReportItemType::kIndirectReply:
      report.indirect_reply = {item.read<std::uint64_t>(), (item.read<std::uint8_t>() & 1) != 0};
      break;
    default:
      break;
  }
  return item.ok();
}

}  // namespace

void append_link_report(Bytes& out, const LinkReport& report) {
  for (std::size_t index = 0; index < report.size(); ++index) {
    const ClassReport& part = report[index];
    if (const auto& ack = part.acknowledgement) {
      append_item(out, ReportItemType::kAcknowledgement, index, [&] { append_acknowledgement(out, *ack); });
      if (ack->mapped > 0)
        append_item(out, ReportItemType::kMoreGaps, index, [&] { append_more_gaps(out, *ack); });
    }
    if (const auto& poll = part.poll) {
      append_item(out, ReportItemType::kPoll, index, [&] {
        append(out, poll->number, poll->stamp);
        if (poll->last_sent) append(out, *poll->last_sent);
      });
    }
    if (const auto& answer = part.answer) {
      append_item(out, ReportItemType::kPollAnswer, index,
                  [&] { append(out, answer->poll.number, answer->poll.stamp, answer->polls_heard); });
    }
    if (const auto& limits = part.limits) {
      append_item(out, ReportItemType::kLimits, index, [&] { append(out, limits->floor, limits->fence); });
    }
    if (part.is_overloaded)
      append_item(out, ReportItemType::kOverloaded, index,
                  [&] { append(out, std::uint8_t{part.is_behind}); });
    if (part.duplicates > 0)
      append_item(out, ReportItemType::kDuplicates, index, [&] { append(out, part.duplicates); });
    if (part.dropped_here > 0)
      append_item(out, ReportItemType::kDroppedHere, index, [&] { append(out, part.dropped_here); });
    if (const auto& grant = part.grant)
      append_item(out, ReportItemType::kGrant, index, [&] { append(out, *grant); });
    if (const auto& indirect_probe = part.indirect_probe) {
      append_item(out, ReportItemType::kIndirectProbe, index, [&] {
        append(out, indirect_probe->stamp, indirect_probe->is_repeated, indirect_probe->last_direct);
      });
    }
    if (const auto& word = part.indirect_reply)
      append_item(out, ReportItemType::kIndirectReply, index,
                  [&] { append(out, word->stamp, word->is_deaf); });
  }
}

std::optional<LinkReport> decode_link_report(ByteView body) {
  std::optional<LinkReport> report(std::in_place);
  ByteReader reader(body);
  while (!reader.at_end()) {
    const auto type = reader.read<ReportItemType>();
    if (type == ReportItemType::kEnd) break;
    const auto index = reader.read<std::uint8_t>();
    const ByteReader item(reader.take(reader.read<std::uint16_t>()));
    if (!reader.ok() || (index < kTrafficClasses && !read_item(type, item, (*report)[index]))) {
      return std::nullopt;
    }
  }
  return report;
}

}  // namespace plantain
