#include "runtime/overlay_table.hpp"

namespace plantain {

// A route comes after the throws inside it, and goes before them.
void OverlayTable::set(const IpPrefix& prefix, const std::optional<WrittenRoute>& route) {
  const bool comes_or_goes =
      route ? routes_.insert_or_assign(prefix, *route).second : routes_.erase(prefix) != 0;
  if (!route && !comes_or_goes) return;
  std::vector<IpPrefix> affected;
  if (comes_or_goes) beneath_.exits().list_within(prefix, affected);
  std::erase(affected, prefix);
  affected.insert(route ? affected.end() : affected.begin(), prefix);
  for (const IpPrefix& each : affected) place(each);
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
  if (const auto own = routes_.find(prefix); own != routes_.end()) {
    route = own->second;
  } else if (is_thrown(prefix)) {
    route = {.metric = 1, .is_throw = true};
  }
  writer_.set(prefix, std::move(route));
}

}  // namespace plantain
