#include "daemon/config/network_check.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "common/input/input_error.hpp"

namespace plantain {
namespace {

std::string name_of(const ConfigFile& file) { return printable(file.path.native()); }

// Finds the router at the far end of a port.
class AddressBook {
 public:
  explicit AddressBook(std::span<const ConfigFile> files) {
    for (const ConfigFile& file : files) {
      owners_.emplace(file.config.listen, &file);
      for (const PortSettings& port : file.config.router.ports) {
        const Endpoint own = own_endpoint(file.config, port);
        if (!needs_interface(own.address)) owners_.emplace(own, &file);  // Or every link may have the same.
      }
    }
  }

  const ConfigFile* neighbor_on(const PortSettings& port) const {
    const auto owner = owners_.find(port.neighbor_address);
    return owner == owners_.end() ? nullptr : owner->second;
  }

 private:
  std::map<Endpoint, const ConfigFile*> owners_;
};

std::string_view interface_of(const RouterConfig& config, const PortSettings& port) {
  const auto named = config.interfaces.find(port.number);
  return named == config.interfaces.end() ? std::string_view() : named->second;
}

// Empty if the two ports are not parallel, or have a wire each.
std::string why_shared(const RouterConfig& config, const PortSettings& one, const PortSettings& other,
                       const AddressBook& book) {
  if (one.roams || other.roams) return {};
  const std::string_view interface = interface_of(config, one);
  const std::string_view other_interface = interface_of(config, other);
  const bool both_named = !interface.empty() && !other_interface.empty();
  const bool same_address = one.neighbor_address == other.neighbor_address;
  const bool same_router =
      book.neighbor_on(one) != nullptr && book.neighbor_on(one) == book.neighbor_on(other);
  if (both_named && interface == other_interface && (same_address || same_router))
    return fmt::format("both leave by {} for one neighbour; give each an interface of its own",
                       printable(interface));
  // Linux holds IPv4 and link-local datagrams to their interface. For other IPv6 it is only a preference.
  const IpAddress& address = one.neighbor_address.address;
  const bool interface_decides = address.family == IpFamily::kV4 || needs_interface(address);
  if (!same_address || (both_named && interface_decides)) return {};
  return fmt::format("both send to {}; give each link addresses{} of its own",
                     to_string(one.neighbor_address), interface_decides ? " or an interface" : "");
}

// Empty if the link can come up. Addresses that are translated on the way cannot be compared.
std::string link_fault(const RouterConfig& near, const PortSettings& port, const ConfigFile& far,
                       bool compare_addresses) {
  const RouterSettings& neighbor = far.config.router;
  if (!port.admits(neighbor.id)) {
    return fmt::format("neighbor_id is {}, but {} is the address of {}, whose id is {}",
                       raw(port.neighbor_id), to_string(port.neighbor_address), name_of(far),
                       raw(neighbor.id));
  }
  const auto end = std::find_if(neighbor.ports.begin(), neighbor.ports.end(), [&](const PortSettings& other) {
    return other.number == port.neighbor_port;
  });
  if (end == neighbor.ports.end())
    return fmt::format("{} has no port {}", name_of(far), raw(port.neighbor_port));
  const Endpoint own = own_endpoint(near, port);
  if (end->neighbor_port != port.number ||
      (compare_addresses && !end->roams && !is_wildcard(own.address) && end->neighbor_address != own)) {
    return fmt::format("port {} of {} does not lead back here, but to port {} of {}", raw(end->number),
                       name_of(far), raw(end->neighbor_port), end->neighbor_text());
  }
  if (port.roams && end->roams)
    return fmt::format("neither it nor port {} of {} has the other's address", raw(end->number),
                       name_of(far));
  if (!end->admits(near.router.id)) {
    return fmt::format("port {} of {} does not lead back here, but has neighbor_id {}", raw(end->number),
                       name_of(far), raw(end->neighbor_id));
  }
  const SharedKey signing = near.router.keys_of(port).front();
  if (!end->accepts(signing.id)) {
    return fmt::format("it signs with key {}, which is not in the key_ids of port {} of {}", raw(signing.id),
                       raw(end->number), name_of(far));
  }
  if (std::find(neighbor.keys.begin(), neighbor.keys.end(), signing) == neighbor.keys.end()) {
    return fmt::format("{} lacks this {}'s first key (id {}), or has another secret for it", name_of(far),
                       port.key_ids.empty() ? "router" : "port", raw(signing.id));
  }
  for (const KeyId id : end->key_ids) {
    const SharedKey* const ours =
        std::ranges::count(port.key_ids, id) > 0 ? find_key(near.router.keys, id) : nullptr;
    if (ours != nullptr && std::ranges::count(neighbor.keys, *ours) == 0)
      return fmt::format("{} has another secret for key {}", name_of(far), raw(id));
  }
  return {};
}

// Whether a link-local address may stand for one router. By custom, these two serve on every link.
bool may_name_a_router(const IpAddress& address) {
  return address != IpAddress::parse("fe80::1") && address != IpAddress::parse("fe80::2");
}

// Other links may have the same link-local addresses, and the true neighbour's file may be missing. So the
// far end must have this link's addresses the other way round, and either its ports too or addresses that are
// used nowhere else.
const ConfigFile* link_local_neighbor(const ConfigFile& near, const PortSettings& port,
                                      std::span<const ConfigFile> files) {
  const Endpoint own = own_endpoint(near.config, port);
  std::set<const ConfigFile*> by_address;
  std::set<const ConfigFile*> by_port;
  bool is_unique = may_name_a_router(port.neighbor_address.address);
  std::ptrdiff_t ends_apart = 0;
  for (const ConfigFile& file : files) {
    for (const PortSettings& end : file.config.router.ports) {
      const Endpoint its_own = own_endpoint(file.config, end);
      if (&file == &near) {
        is_unique &= its_own != port.neighbor_address;
        ends_apart += its_own == own && end.neighbor_address == port.neighbor_address;
      } else if (its_own == port.neighbor_address && end.neighbor_address == own) {
        by_address.insert(&file);
        --ends_apart;
        if (end.number == port.neighbor_port && end.neighbor_port == port.number) by_port.insert(&file);
      } else if (its_own == own) {
        is_unique = false;
      }
    }
  }
  if (by_port.size() == 1) return *by_port.begin();
  return is_unique && by_address.size() == 1 && ends_apart == 0 ? *by_address.begin() : nullptr;
}

// Routers with [igp] have no ports to compare, and any two may come to be neighbours.
void compare_boxes(std::span<const ConfigFile> files, std::vector<std::string>& problems) {
  std::vector<std::pair<const ConfigFile*, IpPrefix>> boxes;
  for (const ConfigFile& file : files) {
    if (const std::optional<IgpConfig>& igp = file.config.igp) boxes.emplace_back(&file, igp->markers);
  }
  for (const auto& [box, markers] : boxes) {
    const auto& [first, first_markers] = boxes.front();
    if (markers != first_markers)
      problems.push_back(
          fmt::format("{}: igp.markers differs from that of {}", name_of(*box), name_of(*first)));
    if (box->config.listen.port != first->config.listen.port)
      problems.push_back(fmt::format("{}: with [igp], listen must have the same UDP port as in {}",
                                     name_of(*box), name_of(*first)));
    const SharedKey& signing = box->config.router.keys.front();
    const auto stranger = std::ranges::find_if(boxes, [&](const auto& other) {
      return std::ranges::count(other.first->config.router.keys, signing) == 0;
    });
    if (stranger != boxes.end())
      problems.push_back(
          fmt::format("{}: {} lacks this router's first key (id {}), or has another secret for it",
                      name_of(*box), name_of(*stranger->first), raw(signing.id)));
  }
}

}  // namespace

Endpoint own_endpoint(const RouterConfig& config, const PortSettings& port) {
  return {port.outlet.address.value_or(config.listen.address), config.listen.port};
}

std::vector<std::string> find_disagreements(std::span<const ConfigFile> files) {
  std::vector<std::string> problems;
  std::map<RouterId, const ConfigFile*> by_id;
  std::map<std::string, const ConfigFile*> by_name;
  for (const ConfigFile& file : files) {
    const auto [same_id, is_new_id] = by_id.emplace(file.config.router.id, &file);
    if (!is_new_id) {
      problems.push_back(fmt::format("{}: id {} is also that of {}", name_of(file), raw(same_id->first),
                                     name_of(*same_id->second)));
    }
    const auto [same_name, is_new_name] = by_name.emplace(file.config.router.name, &file);
    if (!is_new_name) {
      problems.push_back(fmt::format("{}: name {} is also that of {}", name_of(file),
                                     in_quotes(same_name->first), name_of(*same_name->second)));
    }
  }
  const AddressBook book(files);
  for (const ConfigFile& file : files) {
    for (const PortSettings& port : file.config.router.ports) {
      const ConfigFile* far = book.neighbor_on(port);
      const bool is_link_local = needs_interface(port.neighbor_address.address);
      const bool compare_addresses = far != nullptr || is_link_local;
      if (far == nullptr && by_id.contains(port.neighbor_id)) far = by_id.at(port.neighbor_id);
      if (far == nullptr && is_link_local && port.neighbor_id == RouterId::kNone)
        far = link_local_neighbor(file, port, files);
      const std::string fault = far == nullptr ? "" : link_fault(file.config, port, *far, compare_addresses);
      if (!fault.empty())
        problems.push_back(fmt::format("{}: port {}: {}", name_of(file), raw(port.number), fault));
    }
  }
  compare_boxes(files, problems);
  return problems;
}

std::vector<std::string> find_shared_wires(std::span<const ConfigFile> files) {
  std::vector<std::string> problems;
  const AddressBook book(files);
  for (const ConfigFile& file : files) {
    if (!file.config.lab.conditions_file.empty()) continue;
    const std::vector<PortSettings>& ports = file.config.router.ports;
    for (auto port = ports.begin(); port != ports.end(); ++port) {
      if (is_loopback(port->neighbor_address.address)) continue;
      for (auto earlier = ports.begin(); earlier != port; ++earlier) {
        const std::string cause = why_shared(file.config, *earlier, *port, book);
        if (cause.empty()) continue;
        problems.push_back(fmt::format("{}: ports {} and {} would share a wire: {}", name_of(file),
                                       raw(earlier->number), raw(port->number), cause));
        break;
      }
    }
  }
  return problems;
}

std::vector<std::string> find_unscoped_neighbors(std::span<const ConfigFile> files) {
  std::vector<std::string> problems;
  for (const ConfigFile& file : files) {
    for (const PortSettings& port : file.config.router.ports) {
      if (!needs_interface(port.neighbor_address.address) || file.config.interfaces.contains(port.number))
        continue;
      problems.push_back(fmt::format("{}: port {}: neighbor {} is link-local, so the port needs an interface",
                                     name_of(file), raw(port.number), to_string(port.neighbor_address)));
    }
  }
  return problems;
}

std::vector<std::string> find_hidden_ids(std::span<const ConfigFile> files) {
  std::map<std::string, const ConfigFile*> by_id;
  std::size_t named_by_number = 0;
  for (const ConfigFile& file : files) {
    by_id.emplace(std::to_string(raw(file.config.router.id)), &file);
    if (file.config.router.name.find_first_not_of("0123456789") == std::string::npos) ++named_by_number;
  }
  if (2 * named_by_number > files.size()) return {};
  std::vector<std::string> problems;
  for (const ConfigFile& file : files) {
    const auto hidden = by_id.find(file.config.router.name);
    if (hidden == by_id.end() || hidden->second == &file) continue;
    problems.push_back(fmt::format("{}: name {} is the id of {}, so a command could act on the wrong router",
                                   name_of(file), in_quotes(hidden->first), name_of(*hidden->second)));
  }
  return problems;
}

std::optional<std::string> exposed_keys(const std::filesystem::path& file, const RouterConfig& config) {
  namespace fs = std::filesystem;
  const fs::path& holder = config.key_file.empty() ? file : config.key_file;
  if ((fs::status(holder).permissions() & fs::perms::others_read) == fs::perms::none) return std::nullopt;
  return fmt::format("{} holds keys and every user can read it; run chmod o-r on it",
                     printable(holder.native()));
}

}  // namespace plantain
