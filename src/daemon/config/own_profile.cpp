#include "daemon/config/own_profile.hpp"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <xxhash.h>

#include <set>

namespace plantain {
namespace {

// Routers of different releases are compared, so settings that mean the same must keep their text.
std::string shared_settings(const RouterConfig& config) {
  const RouterSettings& router = config.router;
  const Timers& timers = router.timers;
  std::string text =
      fmt::format("{} {} {} {} {} {}", timers.beat.count(), timers.suspect.count(), timers.dead.count(),
                  timers.ordering.count(), timers.rekey.count(), router.fast_reroute);
  std::set<std::string> lines;
  for (const ClassSettings& each : router.classes)
    lines.insert(fmt::format("class {} {} {}", fmt::join(std::set(each.dscps.begin(), each.dscps.end()), ","),
                             kPathChoiceWords.at(raw(each.paths)),
                             fmt::join(std::set(each.avoid.begin(), each.avoid.end()), "\t")));
  for (const SharedKey& key : router.keys) {
    const auto names_it = [&](const PortSettings& port) {
      return std::ranges::count(port.key_ids, key.id) > 0;
    };
    if (std::ranges::none_of(router.ports, names_it))
      lines.insert(fmt::format("key {}{}", raw(key.id), &key == router.keys.data() ? " signs" : ""));
  }
  if (config.igp)
    lines.insert(fmt::format("igp {} {} {}", raw(config.igp->protocol), to_string(config.igp->markers),
                             config.listen.port));
  return fmt::format("{}\n{}", text, fmt::join(lines, "\n"));
}

}  // namespace

RouterProfile own_profile(const RouterConfig& config) {
  const std::string text = shared_settings(config);
  RouterProfile profile{.settings_digest = XXH32(text.data(), text.size(), 0)};
  const std::vector<std::string> numbers = absl::StrSplit(PLANTAIN_VERSION, '.');
  for (std::size_t at = 0; at < profile.release.size(); ++at) profile.release[at] = std::stoi(numbers.at(at));
  return profile;
}

}  // namespace plantain
