#include "tools/provision/replaced_links.hpp"

#include <fmt/core.h>

#include "common/input/toml.hpp"
#include "tools/provision/present_files.hpp"
#include "tools/provision/removed_ports.hpp"

namespace plantain {
namespace {

namespace fs = std::filesystem;
using End = ReplacedLinks::End;
using Ports = std::array<RouterConfig, 2>;

struct Wire {
  std::optional<IpAddress> address;
  std::optional<std::string> interface;

  bool operator==(const Wire&) const = default;
};
using Wires = std::array<Wire, 2>;

Wire wire_of(const RouterConfig& config) {
  return {config.router.ports.front().outlet.address,
          config.interfaces.empty() ? std::nullopt : std::optional(config.interfaces.begin()->second)};
}

Wires wires_of(const Ports& ports) { return {wire_of(ports[0]), wire_of(ports[1])}; }

// How many of the addresses and interfaces in `given` are `there`, and how many are not.
std::pair<int, int> compare(const Wires& given, const Wires& there) {
  std::pair<int, int> counts;
  const auto count = [&](const auto& one, const auto& other) {
    if (one) ++(one == other ? counts.first : counts.second);
  };
  for (const unsigned side : {0U, 1U}) {
    count(given[side].address, there[side].address);
    count(given[side].interface, there[side].interface);
  }
  return counts;
}

std::optional<Ports> ports_of(const std::array<End, 2>& ends) {
  Ports ports;
  for (const unsigned side : {0U, 1U}) {
    const PortSettings* port = find_port(ends[side].config, ends[side].port);
    if (port == nullptr) return std::nullopt;
    ports[side] = portless(ends[side].config);
    copy_port(ends[side].config, *port, ports[side]);
    if (ports[side].router.ports.empty()) return std::nullopt;
  }
  return ports;
}

Ports read_ports(const TomlTable& link, const std::array<const char*, 2>& keys, const fs::path& file) {
  Ports ports;
  for (const unsigned side : {0U, 1U}) {
    const TomlValue text = link.required(keys[side]);
    ports[side] = parse_config_alone(text.string(), file);
    if (ports[side].router.ports.size() != 1) text.fail("must have one port");
  }
  return ports;
}

// Of those that are most like it, the newest.
const Ports* find_returning(const auto& replaced, const Wires& given) {
  const Ports* best = nullptr;
  int most = 1;
  for (const auto& [ports, heir] : replaced) {
    const int likeness = wires_of(ports) == given ? 5 : compare(given, wires_of(ports)).first;
    if (likeness < most) continue;
    best = &ports;
    most = likeness;
  }
  return best;
}

// What the stand-in came with is its wire's, and goes with it. What was edited later may be meant for either.
// Returns whether anything changed.
bool restore_unedited(const PortSettings& kept, const PortSettings& as_it_came, PortSettings& port) {
  const PortSettings before = port;
  const auto restore = [&](auto... settings) {
    ((port.*settings == as_it_came.*settings ? void(port.*settings = kept.*settings) : void()), ...);
  };
  using Port = PortSettings;
  restore(&Port::mtu, &Port::drained, &Port::capacity_mbps, &Port::description, &Port::tags,
          &Port::risk_groups, &Port::standby, &Port::encrypt);
  return port != before;
}

PortNumber restore(RouterConfig kept, const End& end) {
  PortSettings& port = kept.router.ports.front();
  const PortNumber former = std::exchange(port.number, end.port);
  if (!kept.interfaces.empty()) kept.interfaces = {{end.port, kept.interfaces.at(former)}};
  std::erase_if(end.config.router.ports, [&](const PortSettings& each) { return each.number == end.port; });
  end.config.interfaces.erase(end.port);
  copy_port(kept, port, end.config);
  return former;
}

}  // namespace

std::vector<ReplacedLinks::Link> ReplacedLinks::load(const fs::path& file) {
  std::vector<Link> links;
  if (!fs::exists(file)) return links;
  for (const TomlValue& value : read_toml_file(file).table({"link"}).array_or_empty("link")) {
    const TomlTable link = value.table({"a", "b", "heir_a", "heir_b"});
    links.push_back({read_ports(link, {"a", "b"}, file)});
    if (value.member("heir_a")) links.back().heir = read_ports(link, {"heir_a", "heir_b"}, file);
  }
  return links;
}

std::array<PortNumber, 2> ReplacedLinks::follow(const std::array<End, 2>& ends) {
  const RouterId a = ends[0].config.router.id;
  const RouterId b = ends[1].config.router.id;
  if (b < a) {
    const auto [second, first] = follow({ends[1], ends[0]});
    return {first, second};
  }
  const Wires given{Wire{ends[0].given.address, ends[0].given.interface},
                    Wire{ends[1].given.address, ends[1].given.interface}};
  const std::optional<Ports> present = ports_of(ends);
  if (present && compare(given, wires_of(*present)).second == 0) return {};

  const fs::path file = folder_ / fmt::format("{}-{}.replaced-ports", raw(a), raw(b));
  std::vector<Link> replaced = changed_.contains(file) ? changed_.at(file) : load(file);
  if (present) {
    std::erase_if(replaced, [&](const Link& link) { return wires_of(link.ports) == wires_of(*present); });
    replaced.push_back({*present});
    changed_[file] = replaced;
    replacements_.push_back({file, *present, ends});
  }
  std::array<PortNumber, 2> former{};
  const Ports* returning = find_returning(replaced, given);
  if (returning == nullptr || (present && returning == &replaced.back().ports)) return former;
  // A run that was cut short may have written one end.
  for (const unsigned side : {0U, 1U}) {
    const End& end = ends[side];
    if (!end.is_in_service) {
      former[side] = restore((*returning)[side], end);
      continue;
    }
    const auto taken_over = std::find_if(replaced.rbegin(), replaced.rend(), [&](const Link& link) {
      return present && link.heir && wire_of((*link.heir)[side]) == wire_of((*present)[side]);
    });
    const PortSettings& kept = (*returning)[side].router.ports.front();
    if (taken_over != replaced.rend() &&
        restore_unedited(kept, (*taken_over->heir)[side].router.ports.front(),
                         *std::ranges::find(end.config.router.ports, end.port, &PortSettings::number)))
      former[side] = kept.number;
  }
  return former;
}

void ReplacedLinks::save() {
  for (const auto& [file, replaced, heir] : replacements_) {
    for (Link& link : changed_.at(file)) {
      if (wires_of(link.ports) == wires_of(replaced)) link.heir = ports_of(heir);
    }
  }
  const auto quoted = [](const RouterConfig& end) {
    return toml_string(config_text(end, Secrets::kWritten));
  };
  for (const auto& [file, links] : changed_) {
    std::string text;
    for (const auto& [ports, heir] : links) {
      text += fmt::format("[[link]]\na = {}\nb = {}\n", quoted(ports[0]), quoted(ports[1]));
      if (heir) text += fmt::format("heir_a = {}\nheir_b = {}\n", quoted((*heir)[0]), quoted((*heir)[1]));
    }
    write_text_file(file, text, Readers::kOwnerOnly, Outlasts::kPowerCut);
  }
}

}  // namespace plantain
