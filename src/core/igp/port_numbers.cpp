#include "core/igp/port_numbers.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <sstream>

namespace plantain {

PortNumbers::PortNumbers(const std::string& text, Instant now) {
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    std::size_t number = 0;
    std::uint16_t neighbor = 0;
    std::string near_text;
    std::string far_text;
    std::istringstream(line) >> number >> near_text >> far_text >> neighbor;
    const std::optional<IpPrefix> near = IpPrefix::parse(near_text);
    const std::optional<IpPrefix> far = IpPrefix::parse(far_text);
    if (number > 0 && number < kPortSlots && near && far && neighbor != 0)
      entries_[static_cast<PortNumber>(number)] = {{*near, *far, RouterId{neighbor}}, now + kRest};
  }
}

PortNumber PortNumbers::take(const TunnelKey& key, Instant now) {
  auto entry = std::ranges::find(entries_, key, [](const auto& each) { return each.second.key; });
  for (std::size_t number = 1; entry == entries_.end() && number < kPortSlots; ++number) {
    if (const auto [fresh, is_new] = entries_.try_emplace(static_cast<PortNumber>(number)); is_new)
      entry = fresh;
  }
  if (entry == entries_.end()) {
    entry = std::ranges::min_element(entries_, {}, [](const auto& each) { return each.second.free_at; });
    if (entry->second.free_at > now) return PortNumber::kNone;
  }
  entry->second = {key};
  return entry->first;
}

std::string PortNumbers::to_text() const {
  std::string text;
  for (const auto& [number, entry] : entries_) {
    text += fmt::format("{} {} {} {}\n", raw(number), to_string(entry.key.near), to_string(entry.key.far),
                        raw(entry.key.neighbor));
  }
  return text;
}

}  // namespace plantain
