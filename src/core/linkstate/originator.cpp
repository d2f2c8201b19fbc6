#include "core/linkstate/originator.hpp"

#include <algorithm>
#include <utility>

#include "common/base/invariant.hpp"
#include "core/linkstate/tombstones.hpp"
#include "core/wire/features.hpp"
#include "core/wire/port_descriptions.hpp"
#include "core/wire/port_labels.hpp"
#include "core/wire/router_profile.hpp"

namespace plantain {
namespace {

// Hints beyond these are damage. Ignoring them is safe, since neighbours supply the real floor.
constexpr std::int64_t kMaxClockHint = std::int64_t{1} << 62;
constexpr std::uint64_t kMaxReservedHint = std::uint64_t{1} << 63;
constexpr std::uint64_t kReservation = 1 << 24;
// One leap passes all of an earlier life's versions, so only a living twin can force several.
constexpr std::uint64_t kLeap = 1 << 20;
constexpr int kLeapsThatMeanATwin = 5;
constexpr Duration kLeapMemory = 3s;
constexpr Duration kTwinLeapInterval = 1s;
// Good news can wait, which folds a booting router's many link changes into few floods.
constexpr Duration kGoodNewsInterval = 50ms;
// A link to a router that is cut off waits only long enough for the links beside it to come up too.
constexpr Duration kReconnectionInterval = 2ms;
// Joining runs makes every router store all their parts again, so it waits until it saves enough.
constexpr Duration kJoinRunsInterval = 1s;
constexpr std::size_t kFewSeams = 16;
constexpr std::size_t kPartsWorthASeam = 128;
constexpr std::size_t kItemHeaderSize = 4;
constexpr std::size_t kNoteBytesPerPart = kMaxAdvertSize - 64;  // Beside its header and its generation.

std::vector<AdvertContent> pack(std::vector<AdvertItem> notes) {
  std::vector<AdvertContent> parts;
  std::size_t room = 0;
  for (AdvertItem& note : notes) {
    const std::size_t size = kItemHeaderSize + note.value.size();
    PLANTAIN_INVARIANT(size <= kNoteBytesPerPart);
    if (size > room) {
      parts.emplace_back();
      room = kNoteBytesPerPart;
    }
    room -= size;
    parts.back().items.push_back(std::move(note));
  }
  return parts;
}

std::uint64_t first_sequence(const SequenceHints& hints) {
  const std::uint64_t clock = std::clamp<std::int64_t>(hints.since_unix_epoch.count(), 0, kMaxClockHint);
  return std::max(clock, raw(hints.reserved) <= kMaxReservedHint ? raw(hints.reserved) : 0);
}

// A summary shows only the sequence. Twins stay within a leap or two of each other.
bool is_a_tombstones(Sequence ahead, Sequence own) {
  const std::uint64_t lead = raw(ahead) - raw(own);
  return lead > kTombstoneLead / 2 && lead <= kTombstoneLead;
}

bool is_bad_news(std::span<const AdvertLink> before, std::span<const AdvertLink> after) {
  return std::any_of(before.begin(), before.end(), [&](const AdvertLink& old) {
    const auto link =
        std::find_if(after.begin(), after.end(), [&](const AdvertLink& l) { return l.port == old.port; });
    return link == after.end() || link->condition > old.condition;
  });
}

// A router that was stalled may never see the version that told of an alarm, but it sees that the count has
// grown.
Bytes count_alarms(const AdvertContent& before, std::span<const AdvertLink> links) {
  const auto item = std::ranges::find(before.items, AdvertItem::kAlarmCounts, &AdvertItem::type);
  Bytes counts = item != before.items.end() ? item->value : Bytes{};
  for (const AdvertLink& link : links) {
    if (link.condition != LinkCondition::kSuspect) continue;
    const auto old = std::ranges::find(before.links, link.port, &AdvertLink::port);
    if (old != before.links.end() && old->condition == LinkCondition::kSuspect) continue;
    const std::size_t place = raw(link.port) % kPortsPerPart;
    counts.resize(std::max(counts.size(), place + 1));
    ++counts[place];
  }
  return counts;
}

}  // namespace

Originator::Originator(RouterId self, SequenceHints hints, const Lsdb& database, LinkStateShell& shell)
    : self_(self), database_(database), shell_(shell), sequence_{first_sequence(hints)} {}

AdvertContent Originator::content_of(std::uint16_t part) const {
  if (const auto changed = changed_.find(part); changed != changed_.end()) return changed->second;
  const Advert* advert = database_.find({self_, part});
  if (advert == nullptr) return {};
  AdvertContent content = advert->content();
  content.set_item(AdvertItem::kGeneration, {});  // It is added last.
  return content;
}

void Originator::describe(std::uint16_t part, AdvertContent content) {
  changed_.erase(part);
  const AdvertContent advertised = content_of(part);
  // Others wait for each part that the layout has opened, even if it was emptied before it could leave.
  const AdvertKey key{self_, part};
  if (content == advertised && (!key.holds_prefixes() || database_.find(key) != nullptr)) return;
  urgent_ = urgent_ || is_bad_news(advertised.links, content.links);
  // Until its first link is known, nothing reaches this router.
  if (advertised.links.empty() && !content.links.empty()) last_good_news_ = Instant::min();
  changed_.emplace(part, std::move(content));
}

void Originator::describe_links(const RouterSettings& settings, std::span<const AdvertLink> links,
                                std::span<const AdvertLink> restarting, std::span<const DownLink> down) {
  for (std::uint16_t part = 0; part < kLinkParts; ++part) {
    AdvertContent content;
    if (part == 0)
      content = {.mode = settings.mode,
                 .drained = settings.drained || is_self_drained_,
                 .name = settings.name,
                 .is_returning = is_returning_};
    std::copy_if(links.begin(), links.end(), std::back_inserter(content.links),
                 [&](const AdvertLink& link) { return part_of(link.port) == part; });
    if (Bytes counts = count_alarms(content_of(part), content.links); !counts.empty())
      content.items.push_back({.type = AdvertItem::kAlarmCounts, .value = std::move(counts)});
    Bytes neighbors;
    for (const AdvertLink& link : restarting) {
      if (part_of(link.port) == part) append(neighbors, link.far_end.router);
    }
    content.set_item(AdvertItem::kRestarting, std::move(neighbors));
    set_down_links(content, part, down);
    Bytes largest_packet;
    if (part == 0 && settings.largest_packet != RouterSettings{}.largest_packet)
      append(largest_packet, settings.largest_packet);
    content.set_item(AdvertItem::kLargestPacket, std::move(largest_packet));
    Bytes standby;
    for (const PortSettings& port : settings.ports) {
      if (port.standby && part_of(port.number) == part) set_standby(standby, port.number);
    }
    content.set_item(AdvertItem::kStandby, std::move(standby));
    if (part == 0) set_features(content, kFeatures | (settings.is_border ? kIsBorder : 0));
    if (part == 0) content.set_item(kProfileItem, shell_.profile());
    if (part == 0) plantain::set_accusations(content, accusations_);
    announce_prefixes(part, content);
    describe(part, std::move(content));
  }
}

void Originator::set_accusations(std::vector<Accusation> accusations) {
  urgent_ = urgent_ || (!accusations.empty() && std::ranges::count(accusations_, accusations.back()) == 0);
  accusations_ = std::move(accusations);
}

void Originator::describe_labels(std::span<const PortSettings> ports) {
  const auto describe_kind = [&](std::uint8_t type, std::vector<std::string> PortSettings::*names) {
    absl::btree_map<std::string_view, std::vector<PortNumber>> bearers;
    for (const PortSettings& port : ports) {
      for (const std::string& name : port.*names) bearers[name].push_back(port.number);
    }
    std::vector<AdvertItem> notes;
    for (const auto& [name, numbers] : bearers) notes.push_back(encode_label(type, name, numbers));
    describe_notes(type, std::move(notes));
  };
  describe_kind(AdvertItem::kTag, &PortSettings::tags);
  describe_kind(AdvertItem::kRiskGroup, &PortSettings::risk_groups);
  std::vector<AdvertItem> descriptions;
  for (const PortSettings& port : ports) {
    if (!port.description.empty()) descriptions.push_back(encode_description(port.number, port.description));
  }
  describe_notes(kDescriptionItem, std::move(descriptions));
  describe_kind(AdvertItem::kStockRouter, &PortSettings::stock_routers);
}

// They lie in parts that are lent by the prefixes, and are flooded and counted like those.
void Originator::describe_notes(std::uint8_t type, std::vector<AdvertItem> notes) {
  std::vector<AdvertContent> contents = pack(std::move(notes));
  std::vector<std::uint16_t>& parts = note_parts_[type];
  for (; parts.size() > contents.size(); parts.pop_back()) {
    describe(parts.back(), {});
    layout_.take_back(parts.back());
  }
  while (parts.size() < contents.size() && layout_.can_lend()) parts.push_back(layout_.lend_part());
  for (std::size_t i = 0; i < parts.size(); ++i) describe(parts[i], std::move(contents[i]));
  if (!parts.empty()) announce_prefixes();
}

bool Originator::is_emptied(std::uint16_t part, const AdvertContent& content) const {
  return AdvertKey{.part = part}.holds_prefixes() && content.prefixes.empty() && !layout_.is_lent(part);
}

// Prices pace themselves, and sources are too late if one waits for a beat.
void Originator::describe_load(AdvertContent content) {
  describe(kLoadPart, std::move(content));
  urgent_ = urgent_ || changed_.contains(kLoadPart);
}

void Originator::describe_groups(const GroupStates& states) {
  if (std::exchange(states_, states) == states) return;
  announce_prefixes();
  urgent_ = true;
}

void Originator::open_generation() {
  open_ = {IpFamily::kV4, IpFamily::kV6};
  has_several_prefix_parts_ = true;
  announce_prefixes();
}

void Originator::lay_out_some_prefixes() {
  for (const auto& [part, edits] : layout_.take_slice()) {
    AdvertContent content = content_of(part);
    std::vector<IpPrefix>& listed = content.prefixes;
    for (const IpPrefix& prefix : edits) {
      const auto place = std::ranges::lower_bound(listed, prefix);
      if (place != listed.end() && *place == prefix) {
        listed.erase(place);
        losing_.insert(part);
        checksum_ -= checksum_of(prefix);
      } else {
        listed.insert(place, prefix);
        gaining_.insert(part);
        checksum_ += checksum_of(prefix);
      }
    }
    set_group(content, listed.empty() ? PrefixGroup::kConfigured : layout_.group_of(part));
    describe(part, std::move(content));
  }
  if (!closing_.empty() && !layout_.has_changes()) {
    for (const IpFamily family : std::exchange(closing_, {})) open_.erase(family);
    changed_.insert_or_assign(kLinkParts, content_of(kLinkParts));  // Some part must say so.
    urgent_ = true;
  }
  announce_prefixes();
}

void Originator::announce_prefixes() {
  for (const std::uint16_t part : {std::uint16_t{0}, kAggregatesPart}) {
    AdvertContent content = content_of(part);
    announce_prefixes(part, content);
    if (content != content_of(part)) describe(part, std::move(content));
  }
}

void Originator::announce_prefixes(std::uint16_t part, AdvertContent& content) const {
  if (part == kAggregatesPart) content.set_item(AdvertItem::kAggregates, stated_aggregates());
  if (part != 0) return;
  content.reads_groups = true;
  content.has_prefixes = checksum_ != 0;
  states_.put_in(content);
  // The first parts alone may add up to their checksum, if the router once had no others.
  Bytes last_part;
  if (layout_.part_count() > 1)
    append(last_part, static_cast<std::uint16_t>(kLinkParts + layout_.part_count() - 1));
  content.set_item(AdvertItem::kLastPrefixPart, std::move(last_part));
}

// A single part comes as soon as they would. In a family that is still being read there may be any prefix.
Bytes Originator::stated_aggregates() const {
  if (open_.empty() && layout_.part_count() < 2) return {};
  Aggregates aggregates = layout_.aggregates();
  for (const IpFamily family : open_) {
    const IpAddress any{family};
    aggregates.add({any, 0});
    aggregates.add({any, static_cast<std::uint8_t>(any.bits())});
  }
  return aggregates.encode();
}

void Originator::challenge(AdvertKey key, Sequence sequence) {
  Sequence& newest = challenged_[key.part];
  if (compare_sequences(sequence, newest) > 0) newest = sequence;
}

bool Originator::has_duplicate_id(Instant now) const {
  return leaps_in_a_row_ >= kLeapsThatMeanATwin && now < last_leap_ + kLeapMemory;
}

void Originator::answer_challenges(Instant now) {
  const auto may_be_a_twins = [&](const auto& entry) {
    return compare_sequences(entry.second, sequence_) > 0 && !is_a_tombstones(entry.second, sequence_);
  };
  if (std::any_of(challenged_.begin(), challenged_.end(), may_be_a_twins)) {
    if (has_duplicate_id(now) && now < last_leap_ + kTwinLeapInterval) return;
    leaps_in_a_row_ = now < last_leap_ + kLeapMemory ? std::min(leaps_in_a_row_ + 1, kLeapsThatMeanATwin) : 1;
    last_leap_ = now;
    if (has_duplicate_id(now)) shell_.report(DuplicateId{});
  }
  for (const auto& [part, sequence] : std::exchange(challenged_, {})) {
    leap_over(sequence);
    changed_.insert_or_assign(part, content_of(part));
    to_outdo_.insert_or_assign(part, sequence);
  }
  urgent_ = true;
}

void Originator::leap_over(Sequence other) {
  if (compare_sequences(advanced(sequence_, 1), other) <= 0) sequence_ = advanced(other, kLeap);
}

// On the circle no one number need be ahead of all the parts, so each is checked.
Sequence Originator::next_sequence(std::uint16_t part) {
  if (const Advert* held = database_.find({self_, part})) leap_over(held->version().sequence);
  if (const auto challenge = to_outdo_.extract(part)) leap_over(challenge.mapped());
  sequence_ = advanced(sequence_, 1);
  if (!is_on_circle(sequence_) && raw(sequence_) + kReservation / 2 > reserved_) {
    reserved_ = raw(sequence_) + kReservation;
    shell_.reserve_sequence(Sequence{reserved_});
  }
  return sequence_;
}

Instant Originator::next_wake() const {
  if (changed_.empty()) return kNever;
  if (urgent_) return Instant{};
  return hurried_ ? last_good_news_ + kReconnectionInterval : kNever;
}

// Rule R12. A seam is where two emptied parts lie side by side, and yet are no run.
void Originator::join_runs() {
  join_runs_at_ = kNever;
  std::vector<const Advert*> emptied;
  std::size_t seams = 0;
  const auto end = database_.adverts().lower_bound({self_, kLoadPart});
  for (auto entry = database_.adverts().lower_bound({self_, kLinkParts}); entry != end; ++entry) {
    const auto& [key, advert] = *entry;
    if (!advert.lists_nothing() || layout_.is_lent(key.part)) continue;
    seams +=
        !emptied.empty() && emptied.back()->key().next() == key && !advert.continues_run_of(*emptied.back());
    emptied.push_back(&advert);
  }
  if (seams <= std::max(kFewSeams, emptied.size() / kPartsWorthASeam)) return;
  for (const Advert* advert : emptied) changed_.try_emplace(advert->key().part);
}

// Every router follows the order of the sequences, so what replaces a prefix comes before its withdrawal.
// Emptied parts come last, and share a sequence, which makes runs of them.
std::vector<std::pair<std::uint16_t, Sequence>> Originator::number_changed_parts() {
  constexpr std::size_t kLastTurn = 3;
  const auto turn_of = [&](std::uint16_t part, const AdvertContent& content) {
    if (is_emptied(part, content)) return kLastTurn;
    return losing_.contains(part) ? 2 - gaining_.count(part) : 0;
  };
  std::vector<std::pair<std::uint16_t, Sequence>> numbered;
  for (std::size_t turn = 0; turn <= kLastTurn; ++turn) {
    for (const auto& [part, content] : changed_) {
      if (turn_of(part, content) == turn) numbered.emplace_back(part, next_sequence(part));
    }
  }
  for (auto& [part, sequence] : numbered) {
    if (is_emptied(part, changed_.at(part)) && !is_on_circle(sequence_)) sequence = sequence_;
  }
  return numbered;
}

std::vector<Advert> Originator::take_due(Instant now) {
  if (now >= join_runs_at_) join_runs();
  if (!challenged_.empty()) answer_challenges(now);
  const Duration interval = hurried_ ? kReconnectionInterval : kGoodNewsInterval;
  if (changed_.empty() || (!urgent_ && now < last_good_news_ + interval)) return {};
  std::vector<Advert> due;
  const Generation generation{checksum_, tag_of_aggregates(stated_aggregates()), !open_.empty()};
  const auto second = changed_.upper_bound(kLinkParts);
  has_several_prefix_parts_ |= second != changed_.end() && second->first != kLoadPart;
  for (const auto& [part, sequence] : number_changed_parts()) {
    const AdvertKey key{self_, part};
    AdvertContent& content = changed_.at(part);
    if (key.holds_prefixes() && has_several_prefix_parts_) generation.put_in(content);
    if (is_emptied(part, content)) join_runs_at_ = std::min(join_runs_at_, now + kJoinRunsInterval);
    due.emplace_back(key, sequence, content);
  }
  changed_.clear();
  gaining_.clear();
  losing_.clear();
  if (!std::exchange(urgent_, false)) last_good_news_ = now;
  return due;
}

}  // namespace plantain
