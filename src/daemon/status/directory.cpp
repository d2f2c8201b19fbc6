#include "daemon/status/directory.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/input/input_error.hpp"
#include "core/wire/features.hpp"
#include "core/wire/port_labels.hpp"

namespace plantain {

Directory::Directory(const TopologySnapshot& snapshot) : descriptions_(snapshot.descriptions) {
  const ForwardingTable& table = *snapshot.table;
  RouterId retired = RouterId::kNone;
  for (const Advert& advert : snapshot.adverts) {
    if (advert.is_retired()) retired = advert.key().origin;
    if (advert.key().origin == retired) continue;
    Entry& entry = entries_[advert.key().origin];
    const AdvertContent part = advert.content();
    AdvertContent& whole = entry.content;
    entry.sequence = snapshot.sequences.at(advert.key().origin);
    const std::size_t id = raw(advert.key().origin);
    entry.reachable =
        id == raw(table.self) || (id < table.routes->size() && (*table.routes)[id].port != PortNumber::kNone);
    if (advert.key().part == 0) {
      whole.mode = part.mode;
      whole.drained = part.drained;
      whole.name = part.name;
      whole.withholding = part.withholding;
      entry.profile = RouterProfile::of(advert);
      entry.is_of_0_10 = features_of(advert) == kBaseFeatures;
      entry.shares_bundles = (features_of(advert) & kSharesBundles) != 0;
    }
    if (advert.key().holds_links())
      std::ranges::copy(down_links_in(part), std::back_inserter(entry.down_links));
    if (advert.key().part == kLoadPart) entry.prices = decode_load_report(part);
    if (advert.key().part == kLoadPart) entry.delays = decode_delay_report(part).links;
    if (advert.key().part == kLoadPart) entry.weights = decode_member_weights(part);
    whole.links.insert(whole.links.end(), part.links.begin(), part.links.end());
    for (const AdvertLink& link : part.links) {
      if (is_standby(advert.item(AdvertItem::kStandby), link.port)) entry.standby.insert(link.port);
    }
    if (whole.withholding) continue;
    entry.prefix_count = snapshot.prefix_counts.at(advert.key().origin);
    whole.prefixes.insert(whole.prefixes.end(), part.prefixes.begin(), part.prefixes.end());
  }
}

RouterId Directory::resolve(std::string_view text) const {
  std::vector<std::string_view> names;
  std::vector<std::uint16_t> named;
  RouterId numbered = RouterId::kNone;
  for (const auto& [id, entry] : entries_) {
    names.emplace_back(entry.content.name);
    if (entry.content.name == text) named.push_back(raw(id));
    if (std::to_string(raw(id)) == text) numbered = id;
  }
  const auto is_gone = [&](std::uint16_t id) { return !entries_.at(RouterId{id}).reachable; };
  if (!std::all_of(named.begin(), named.end(), is_gone)) std::erase_if(named, is_gone);
  if (named.size() > 1) {
    throw InputError(
        fmt::format("routers {} are all named {}; give an id", fmt::join(named, ", "), in_quotes(text)));
  }
  if (!named.empty()) return RouterId{named.front()};
  if (numbered == RouterId::kNone) throw InputError(unknown_name("router", text, names));
  return numbered;
}

nlohmann::json Directory::label(RouterId id) const {
  if (id == RouterId::kNone) return nullptr;
  return {{"id", raw(id)}, {"name", names().name_of(id)}};
}

Names Directory::names() const {
  return {.name_of =
              [this](RouterId id) {
                const auto found = entries_.find(id);
                return found != entries_.end() ? found->second.content.name : "";
              },
          .description_of =
              [this](Address link) {
                const auto found = descriptions_.find(link);
                return found != descriptions_.end() ? found->second : "";
              }};
}

std::map<RouterId, std::string> Directory::unique_names() const {
  std::map<std::string_view, int> uses{{"", 1}};
  for (const auto& [id, entry] : entries_) ++uses[entry.content.name];
  std::map<RouterId, std::string> names;
  for (const auto& [id, entry] : entries_) {
    const std::string& name = entry.content.name;
    names[id] = uses.at(name) == 1 ? name : fmt::format("{}#{}", name, raw(id));
  }
  return names;
}

}  // namespace plantain
