#include "daemon/history/loss_log.hpp"

#include <algorithm>
#include <utility>

namespace plantain {
namespace {

constexpr Duration kLongestLull = 2500ms;
// So that a steady trickle, which every border has, takes days to push an incident out.
constexpr Duration kLongestSpell = 10min;
// A reading of this many times a spell's mean begins another, lest a trickle hide when an incident began.
constexpr double kSurge = 10;

// The rest of the host's events lose nothing.
constexpr std::array kHostsLosses{IoEvent::kSocketOverflow, IoEvent::kAccessOverflow,  IoEvent::kSendFailed,
                                  IoEvent::kDeliveryFailed, IoEvent::kUnderlayRefused, IoEvent::kTunMalformed,
                                  IoEvent::kStale};

bool goes_on(const LossSpell& spell, std::uint64_t packets, Instant now) {
  if (now > spell.last + kLongestLull || now > spell.first + kLongestSpell) return false;
  const double readings = (spell.last - spell.first) / (1.0 * LossLog::kReadingInterval) + 1;
  return readings < 2.5 || static_cast<double>(packets) <=
                               kSurge * std::max(static_cast<double>(spell.packets) / readings, 1.0);
}

void add_sample(LossSpell& spell, LossSample sample) {
  sample.serial = 0;
  if (spell.samples.size() < LossSpell::kMostSamples) {
    if (std::ranges::count(spell.samples, sample) == 0) spell.samples.push_back(sample);
  } else if (std::ranges::count(spell.samples, sample.destination, &LossSample::destination) == 0) {
    spell.samples.erase(spell.samples.begin() + 1);  // The first stays, since it tells how the spell began.
    spell.samples.push_back(sample);
  }
}

}  // namespace

LossSpell* LossLog::latest_spell(const LossReason& reason) {
  const std::uint64_t later = begun_ - tallies_[reason].spell;
  return later < spells_.size() ? &spells_[spells_.size() - 1 - later] : nullptr;
}

bool LossLog::add(const LossReason& reason, std::uint64_t packets, Instant now) {
  if (LossSpell* spell = latest_spell(reason); spell != nullptr && goes_on(*spell, packets, now)) {
    spell->last = now;
    spell->packets += packets;
    return false;
  }
  spells_.push_back({reason, now, now, packets});
  tallies_[reason].spell = ++begun_;
  return true;
}

LossLog::Reading LossLog::read(const ForwardCounters& forwarding, const IoCounters& io,
                               const Circumstances& around, Instant now) {
  Reading reading;
  std::ptrdiff_t begun = 0;
  const auto note = [&](LossReason reason, std::uint64_t total, std::uint64_t& sum) {
    if (total == 0) return;
    const std::uint64_t before = std::exchange(tallies_[reason].total, total);
    if (total <= before) return;  // A device that is made anew counts from 0.
    sum += total - before;
    begun += add(reason, total - before, now);
  };
  for (std::uint8_t i = 1; i < raw(PacketDrop::kCount); ++i)
    note(PacketDrop{i}, forwarding.packet_drops(PacketDrop{i}), reading.dropped);
  for (std::uint8_t i = 1; i < raw(Downgrade::kCount); ++i)
    note(Downgrade{i}, forwarding.downgrades(Downgrade{i}), reading.downgraded);
  for (const IoEvent event : kHostsLosses) note(event, io(event), reading.dropped);

  for (LossSample sample : forwarding.samples.latest()) {
    if (std::ranges::count(seen_, sample) != 0) continue;
    if (sample.has_flow && sample.egress == RouterId::kNone)
      sample.egress = around.owner_of(sample.destination);
    LossSpell* spell =
        latest_spell(sample.drop != PacketDrop::kNone ? LossReason(sample.drop) : sample.downgrade);
    if (spell == nullptr || spell->last != now) continue;
    if (spell->samples.empty()) spell->had_silent_link = around.was_silent(sample.port);
    add_sample(*spell, sample);
  }
  seen_ = forwarding.samples.latest();
  reading.begun.assign(spells_.end() - begun, spells_.end());
  return reading;
}

std::vector<LossSpell> LossLog::since(Instant time) const {
  std::vector<LossSpell> found;
  std::ranges::copy_if(spells_, std::back_inserter(found),
                       [&](const LossSpell& spell) { return spell.last >= time; });
  return found;
}

}  // namespace plantain
