#include "runtime/fib/discard_bypass.hpp"

#include <algorithm>

#include "runtime/base/kernel_settings.hpp"

namespace plantain {
namespace {

constexpr std::uint32_t kMetric = 1;

}  // namespace

DiscardBypass::DiscardBypass(RouterId router, int device, TableExits& main, TableExits* followed,
                             const std::vector<IpPrefix>& captured)
    : device_(device),
      main_(main),
      followed_(followed),
      captured_(captured.begin(), followed != nullptr ? captured.begin() : captured.end()),
      inward_(inward_bypass_of(router)),
      outward_(outward_bypass_of(router)) {}

// What lies inside a prefix is placed before it and removed after it, so that the prefix never takes its
// packets.
void DiscardBypass::follow_main(std::span<const ExitEditor::Change> changes) {
  std::vector<IpPrefix> affected;
  for (const auto& [prefix, exits] : changes) {
    if (!inward_.has(prefix) && !is_inside_bypassed(prefix)) continue;
    affected.push_back(prefix);
    main_.exits().list_within(prefix, affected);
    if (followed_ != nullptr) followed_->exits().list_within(prefix, affected);
  }
  if (affected.empty()) return;
  affected.insert(affected.end(), captured_.begin(), captured_.end());
  std::ranges::sort(affected, std::greater());
  affected.erase(std::unique(affected.begin(), affected.end()), affected.end());
  for (auto outer = affected.rbegin(); outer != affected.rend(); ++outer) {
    if (!is_inside_bypassed(*outer)) place(*outer);
  }
  for (const IpPrefix& prefix : affected) place(prefix);
}

void DiscardBypass::follow_followed(std::span<const ExitEditor::Change> changes) {
  for (const auto& [prefix, exits] : changes) {
    if (is_inside_bypassed(prefix) || outward_.has(prefix)) place(prefix);
  }
}

void DiscardBypass::mend() {
  inward_.mend();
  outward_.mend();
}

bool DiscardBypass::is_bypassed(const IpAddress& address, ExitTable::Match in_main) const {
  if (followed_ != nullptr) return in_main.is(Exit::Kind::kDiscard) && in_main.length < address.bits();
  if (in_main.exits == nullptr || in_main.length != 0) return false;
  const Exit* const best = std::ranges::find(*in_main.exits, IpPrefix{}, &Exit::sources);
  return best != in_main.exits->end() &&
         (best->kind == Exit::Kind::kDiscard ||
          (best->kind == Exit::Kind::kOwn && address.family == IpFamily::kV6));
}

// Or is such a one itself.
bool DiscardBypass::is_inside_bypassed(const IpPrefix& prefix) const {
  const ExitTable& main = main_.exits();
  for (auto match = main.find(prefix.address, prefix.length + 1); match.exits != nullptr;
       match = main.find(prefix.address, match.length)) {
    if (is_bypassed(prefix.address, match)) return true;
  }
  return false;
}

// The router gets all of a black hole's packets, since only it can tell which have a longer prefix.
void DiscardBypass::place(const IpPrefix& prefix) {
  const ExitTable::Match in_main = main_.exits().find(prefix.address, prefix.length + 1);
  const bool is_mains = in_main.exits != nullptr && in_main.length == prefix.length;
  std::optional<WrittenRoute> inward;
  if (is_mains && is_inside_bypassed(prefix)) inward = {.metric = kMetric, .is_throw = true};
  std::optional<WrittenRoute> outward = inward;
  if (is_bypassed(prefix.address, in_main)) {
    if (captured_.empty() ? is_mains : captured_.contains(prefix)) inward = {kMetric, {{device_}}};
    if (followed_ != nullptr && (!is_mains || prefix.length == 0)) outward = followed_->own_route_for(prefix);
  }
  if (followed_ != nullptr) outward_.set(prefix, std::move(outward));
  inward_.set(prefix, std::move(inward));
}

}  // namespace plantain
