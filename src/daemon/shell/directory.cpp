#include "daemon/shell/directory.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/input/input_error.hpp"

namespace plantain {

Directory::Directory(const TopologySnapshot& snapshot) {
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
    }
    if (advert.key().part == kLoadPart) entry.prices = decode_load_report(part);
    if (advert.key().part == kLoadPart) entry.delays = decode_delay_report(part).links;
    whole.links.insert(whole.links.end(), part.links.begin(), part.links.end());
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
  const auto found = entries_.find(id);
  return {{"id", raw(id)}, {"name", found == entries_.end() ? "" : found->second.content.name}};
}

}  // namespace plantain
