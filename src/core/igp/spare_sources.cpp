#include "core/igp/spare_sources.hpp"

#include "core/igp/link_addresses.hpp"
#include "core/link/base/strand.hpp"

namespace plantain {

// The block's first and last addresses may pass for broadcasts.
AddressRun spare_addresses(const IpPrefix& markers, const IgpMap& map) {
  std::uint32_t taken = ipv4_number(markers.address);
  const std::uint32_t last = taken + ((std::uint64_t{1} << (kHostLength - markers.length)) - 1);
  AddressRun best;
  const auto end_run_at = [&](std::uint32_t next) {
    const std::uint32_t count = next > taken ? std::min(next - taken - 1, kStrands - 1) : 0;
    if (count >= best.count) best = {next - count, count};
    taken = next;
  };
  for (const auto& [id, node] : map.upgraded()) end_run_at(ipv4_number(marker_of(id, markers).address));
  end_run_at(last);
  return best;
}

void SourceProbes::follow(std::span<const TunnelPort> ports) {
  const std::map<PortNumber, Entry> before = std::exchange(entries_, {});
  for (const TunnelPort& port : ports) {
    if (!port.far_end) continue;
    const auto& [near, far] = port.tunnel.ends;
    Introduction question{false, port.number, near.router, far.router, port.address, port.far_end->address};
    Entry& entry = entries_[port.number];
    const auto known = before.find(port.number);
    if (known != before.end()) question.nonce = known->second.question.introduction.nonce;
    if (known != before.end() && known->second.question.introduction == question) {
      entry = known->second;
    } else {
      entry.answered = question.nonce = draw_nonce_();
    }
    entry.question = {question, port.interface};
  }
}

void SourceProbes::hear(const Introduction& heard) {
  if (!heard.is_answer) return;
  for (auto& [number, entry] : entries_) {
    const Introduction& asked = entry.question.introduction;
    const std::uint64_t step = heard.nonce - entry.answered;
    if (heard.from != asked.to || heard.to != asked.from || step == 0 || step > asked.nonce - entry.answered)
      continue;
    entry.answered = heard.nonce;
    entry.in_a_row = step == 1 ? entry.in_a_row + 1 : 1;
    if (entry.passes) continue;
    if (heard.nonce == asked.nonce) entry.ask_at = {};
    entry.passes = entry.in_a_row >= kAnswersNeeded;
    has_news_ |= entry.passes;
  }
}

std::vector<SourceProbes::Probe> SourceProbes::advance(AddressRun spare, Instant now) {
  std::vector<Probe> probes;
  for (auto& [number, entry] : entries_) {
    if (now < entry.ask_at) continue;
    // All at the same moments, so that they wake each router seldom.
    entry.ask_at = now - now.time_since_epoch() % kInterval + kInterval;
    std::uint64_t& nonce = entry.question.introduction.nonce;
    if (spare.count == 0 || nonce - entry.answered >= kMostUnanswered) {
      has_news_ |= std::exchange(entry.passes, false);
      entry.in_a_row = 0;
    }
    if (spare.count == 0) continue;
    ++nonce;
    probes.push_back({entry.question, ipv4_address(spare.first + nonce % spare.count)});
  }
  return probes;
}

std::set<PortNumber> SourceProbes::passing() const {
  std::set<PortNumber> ports;
  for (const auto& [number, entry] : entries_) {
    if (entry.passes) ports.insert(number);
  }
  return ports;
}

}  // namespace plantain
