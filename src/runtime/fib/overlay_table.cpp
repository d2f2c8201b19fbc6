#include "runtime/fib/overlay_table.hpp"

namespace plantain {
namespace {

constexpr int kThrowsPerStep = 256;
constexpr std::size_t kFewThrows = 8;
// An exit has little time, and a throw that is left takes no packet.
constexpr Duration kLongestRemoval = 100ms;

}  // namespace

OverlayTable::~OverlayTable() {
  std::vector<IpPrefix> first;
  for (const auto& [prefix, route] : routes_) first.push_back(prefix);
  writer_.remove_all(first, kLongestRemoval);
}

// A route comes after the throws inside it, and goes before them.
void OverlayTable::set(const IpPrefix& prefix, const std::optional<WrittenRoute>& route) {
  const auto known = routes_.find(prefix);
  if (known == routes_.end() ? !route : known->second == route) return;
  if (routes_.insert_or_assign(prefix, route).second) place_within(prefix);
  place(prefix);
  if (route) return void(lingering_until_.erase(prefix));
  const Instant now = Instant::clock::now();
  end_lingering_at_ = std::min(end_lingering_at_, lingering_until_[prefix] = now + linger_);
  end_lingering(now);
}

void OverlayTable::put_back_routes() {
  for (const auto& [prefix, route] : routes_) writer_.put_back(prefix);
}

Instant OverlayTable::mend() {
  const Instant now = Instant::clock::now();
  end_lingering(now);
  place_some();
  return has_backlog() ? now : std::min(writer_.mend(), end_lingering_at_);
}

void OverlayTable::end_lingering(Instant now) {
  if (now < end_lingering_at_) return;
  end_lingering_at_ = now + linger_;
  for (auto next = lingering_until_.begin(); next != lingering_until_.end();) {
    if (next->second > now) {
      ++next;
      continue;
    }
    const IpPrefix prefix = lingering_until_.extract(next++).key();
    routes_.erase(prefix);
    place_within(prefix);
  }
  if (lingering_until_.empty()) end_lingering_at_ = kNever;
}

void OverlayTable::place_within(const IpPrefix& outer) {
  std::vector<IpPrefix> inside;
  beneath_.copy().list_within(outer, inside);
  std::erase(inside, outer);
  if (inside.size() > kFewThrows) return void(unplaced_within_[outer] = std::move(inside));
  for (const IpPrefix& prefix : inside) place(prefix);
  unplaced_within_.erase(outer);
}

// The route that has the fewest goes first, so that none waits for a default route's.
void OverlayTable::place_some() {
  if (unplaced_within_.empty()) return;
  const auto fewest =
      std::ranges::min_element(unplaced_within_, {}, [](const auto& each) { return each.second.size(); });
  std::vector<IpPrefix>& inside = fewest->second;
  for (int count = 0; count < kThrowsPerStep && !inside.empty(); ++count, inside.pop_back())
    place(inside.back());
  if (!inside.empty()) return;
  const IpPrefix outer = unplaced_within_.extract(fewest).key();
  place(outer);
}

void OverlayTable::follow(std::span<const IpPrefix> changes_beneath) {
  if (routes_.empty() && writer_.written() + writer_.refused() == 0) return;
  for (const IpPrefix& prefix : changes_beneath) place(prefix);
}

bool OverlayTable::is_thrown(const IpPrefix& prefix) const {
  if (beneath_.of(prefix) == TableExits::Exit::kNone) return false;
  for (std::uint8_t length = 0; length < prefix.length; ++length) {
    if (routes_.contains({prefix.address.masked(length), length})) return true;
  }
  return false;
}

void OverlayTable::place(const IpPrefix& prefix) {
  std::optional<WrittenRoute> route;
  if (const auto own = routes_.find(prefix);
      own != routes_.end() && own->second && !unplaced_within_.contains(prefix)) {
    route = own->second;
  } else if (is_thrown(prefix)) {
    route = {.metric = 1, .is_throw = true};
  }
  writer_.set(prefix, route);
}

}  // namespace plantain
