#include "tools/provision/given_record.hpp"

#include <fmt/core.h>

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

void GivenRecord::keep_given(const RouterConfig& before, RouterConfig& config, bool keeps_all) {
  for (PortSettings& port : config.router.ports) {
    const PortSettings* earlier = find_port(before, port.number);
    for_each_setting_of_maps([&](const char* name, auto setting) {
      const std::pair<Address, std::string> entry{{config.router.id, port.number}, name};
      if (earlier == nullptr || earlier->*setting == port.*setting) {
        entries_.erase(entry);
      } else if (keeps_all || entries_.contains(entry)) {
        port.*setting = earlier->*setting;
      }
    });
  }
}

void GivenRecord::note(RouterId router, const GivenSettings& given) {
  for (const auto& port : given.ports) {
    for_each_setting_of_maps([&](const char* name, auto /*setting*/) {
      if (port.second.contains({"", name})) entries_.emplace(Address{router, port.first}, name);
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
