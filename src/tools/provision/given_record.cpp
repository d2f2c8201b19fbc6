#include "tools/provision/given_record.hpp"

#include <fmt/format.h>

#include <sstream>

#include "common/input/input_error.hpp"
#include "tools/provision/present_files.hpp"

namespace plantain {
namespace {

template <typename Visit>
void for_each_setting_of_maps(Visit visit) {
  visit("capacity_mbps", &PortSettings::capacity_mbps);
  visit("tags", &PortSettings::tags);
  visit("risk_groups", &PortSettings::risk_groups);
}

std::string word_for(double value) { return fmt::to_string(value); }

std::string word_for(const std::vector<std::string>& labels) {
  std::string word = fmt::to_string(fmt::join(labels, ","));
  std::ranges::replace_if(
      word, [](unsigned char each) { return each <= ' '; }, '_');
  return word;
}

}  // namespace

GivenRecord::GivenRecord(const std::filesystem::path& folder) : file_(folder / "network.given") {
  if (!exists()) return;
  std::istringstream words(read_text_file(file_, 64 * kMebibyte));
  while (!(words >> std::ws).eof()) {
    std::uint16_t router = 0;
    std::uint16_t port = 0;
    std::string setting;
    if (!(words >> router >> port >> setting) || port >= kPortSlots)
      throw InputError(file_, "each line must have a router's id, a port's number and a setting's name");
    entries_.emplace(Address{RouterId{router}, static_cast<PortNumber>(port)}, setting);
  }
}

std::vector<std::string> GivenRecord::keep_given(const std::vector<PortSettings>& before,
                                                 const std::map<Address, PortSettings>& in_map,
                                                 RouterConfig& config, Keeps keeps) {
  std::vector<std::string> warnings;
  for (PortSettings& port : config.router.ports) {
    const auto earlier = std::ranges::find(before, port.number, &PortSettings::number);
    for_each_setting_of_maps([&](const char* name, auto setting) {
      const Address place{config.router.id, port.number};
      const std::string entry = in_map_[{place, name}] =
          fmt::format("{}={}", name, word_for(in_map.at(place).*setting));
      const bool is_map_as_before = entries_.contains({place, entry});
      const bool differs = earlier != before.end() && *earlier.*setting != port.*setting;
      if (keeps == Keeps::kLastInventory && earlier != before.end() && entries_.contains({place, name})) {
        if (differs && !is_map_as_before)
          warnings.push_back(fmt::format(
              "{} keeps the inventory's `{}` on port {}; the map's counts after a run with an inventory that "
              "gives none",
              in_quotes(config.router.name), name, raw(port.number)));
        port.*setting = *earlier.*setting;
        return;
      }
      auto old = entries_.lower_bound({place, name});
      while (old != entries_.end() && old->first == place && old->second.starts_with(name))
        old = entries_.erase(old);
      if (!differs || !(keeps == Keeps::kAll || is_map_as_before)) return;
      port.*setting = *earlier.*setting;
      entries_.emplace(place, entry);
    });
  }
  return warnings;
}

void GivenRecord::copy(Address from, PortNumber to) {
  for (auto entry = entries_.lower_bound({from, ""}); entry != entries_.end() && entry->first == from;
       ++entry)
    entries_.emplace(Address{from.router, to}, entry->second);
}

void GivenRecord::note(RouterId router, const GivenSettings& given) {
  for (const auto& port : given.ports) {
    for_each_setting_of_maps([&](const char* name, auto /*setting*/) {
      const Address place{router, port.first};
      if (port.second.contains({"", name}))
        entries_.insert({{place, name}, {place, in_map_.at({place, name})}});
    });
  }
}

void GivenRecord::note_keys_of(Address port, bool are_given) {
  are_given ? void(entries_.emplace(port, kKeyIds)) : void(entries_.erase({port, kKeyIds}));
}

void GivenRecord::save() const {
  std::string text;
  for (const auto& [port, setting] : entries_)
    text += fmt::format("{} {} {}\n", raw(port.router), raw(port.port), setting);
  write_text_file(file_, text, Readers::kEveryone, Outlasts::kPowerCut);
}

}  // namespace plantain
