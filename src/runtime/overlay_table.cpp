#include "runtime/overlay_table.hpp"

namespace plantain {
namespace {

constexpr int kThrowsPerStep = 256;

}  // namespace

// A route comes after the throws inside it, and goes before them.
void OverlayTable::set(const IpPrefix& prefix, const std::optional<WrittenRoute>& route) {
  const bool comes_or_goes =
      route ? routes_.insert_or_assign(prefix, *route).second : routes_.erase(prefix) != 0;
  if (route && comes_or_goes) awaiting_throws_.insert(prefix);
  if (route || comes_or_goes) place(prefix);
  if (!comes_or_goes) return;
  const bool had_backlog = !backlog_.empty();
  std::vector<IpPrefix> inside;
  beneath_.exits().list_within(prefix, inside);
  backlog_.insert(inside.begin(), inside.end());
  if (!had_backlog) place_some();
}

Instant OverlayTable::mend() {
  place_some();
  return backlog_.empty() ? writer_.mend() : Instant::clock::now();
}

void OverlayTable::place_some() {
  for (int count = 0; count < kThrowsPerStep && !backlog_.empty(); ++count)
    place(backlog_.extract(backlog_.begin()).value());
  if (!backlog_.empty()) return;
  for (const IpPrefix& prefix : std::exchange(awaiting_throws_, {})) place(prefix);
}

void OverlayTable::follow(std::span<const ExitEditor::Change> changes_beneath) {
  if (routes_.empty() && writer_.written() + writer_.refused() == 0) return;
  for (const ExitEditor::Change& change : changes_beneath) place(change.prefix);
}

bool OverlayTable::is_thrown(const IpPrefix& prefix) const {
  if (beneath_.exits().find(prefix.address, prefix.length + 1).length != prefix.length) return false;
  for (std::uint8_t length = 0; length < prefix.length; ++length) {
    if (routes_.contains({prefix.address.masked(length), length})) return true;
  }
  return false;
}

void OverlayTable::place(const IpPrefix& prefix) {
  std::optional<WrittenRoute> route;
  if (const auto own = routes_.find(prefix); own != routes_.end() && !awaiting_throws_.contains(prefix)) {
    route = own->second;
  } else if (is_thrown(prefix)) {
    route = {.metric = 1, .is_throw = true};
  }
  writer_.set(prefix, std::move(route));
}

}  // namespace plantain
