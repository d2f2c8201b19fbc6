#include "tools/provision/own_keys.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <fstream>

#include "common/input/input_error.hpp"
#include "daemon/config/value_readers.hpp"
#include "tools/provision/present_files.hpp"

namespace plantain {
namespace {

namespace fs = std::filesystem;
using Keys = std::vector<SharedKey>;
using Holder = OwnKeys::Holder;

// Leaves the low ids to the network's keys.
constexpr unsigned kFirstOwnId = 100;
constexpr unsigned kKeyIds = 256;

Keys keys_in(const fs::path& file) { return std::ifstream(file) ? load_keys(file) : Keys{}; }

std::string name_of(const Holder& holder) { return in_quotes(holder.config->router.name); }

const Keys& shared_keys_of(const Holder& holder) {
  if (!holder.shared.empty()) return holder.shared;
  throw InputError(
      holder.file.parent_path() / holder.config->key_file,
      fmt::format("is missing, and {} needs its keys beside those of its links", name_of(holder)));
}

bool has_port_without_keys(const RouterConfig& config) {
  return std::ranges::any_of(config.router.ports,
                             [](const PortSettings& port) { return port.key_ids.empty(); });
}

class KeyedLink {
 public:
  KeyedLink(Holder& a, Holder& b, const Link& link) : ends_{end_of(a, link.a.port), end_of(b, link.b.port)} {}

  // What is not new has been in service at both ends. Other keys may have been stolen.
  bool is_new() const {
    return std::ranges::any_of(ends_, [](const End& end) {
      return end.holder.deployed == nullptr || find_port(*end.holder.deployed, end.port.number) == nullptr;
    });
  }
  bool names_keys() const { return !ends_[0].port.key_ids.empty() || !ends_[1].port.key_ids.empty(); }
  bool has_generated_keys() const {
    return names_keys() && (ends_[0].holder.has_file || ends_[1].holder.has_file);
  }

  void give(const std::vector<KeyId>& ids) {
    Keys known = present_keys();
    known.insert(known.end(), ends_[0].holder.shared.begin(), ends_[0].holder.shared.end());
    Keys keys;
    for (const KeyId id : ids) {
      const SharedKey* const key = find_key(known, id);
      keys.push_back(key != nullptr ? *key : random_key(id));
    }
    set(keys);
  }

  void roll(RollStep step) {
    Keys keys = present_keys();
    if (keys.empty()) {
      if (!is_new()) keys = shared_keys_of(ends_[0].holder);
      keys.resize(std::min(keys.size(), kMaxKeys - 1));
      keys.push_back(fresh_key());
    } else if (step == RollStep::kAdd && keys.size() == 1) {
      keys.push_back(fresh_key());
    } else if (step == RollStep::kUse) {
      std::iter_swap(keys.begin(), newest_of(keys));
    } else if (step == RollStep::kDrop) {
      if (newest_of(keys) != keys.begin())
        fail("does not use its new key yet; `--roll-keys use` comes first");
      keys.resize(1);
    }
    set(keys);
  }

 private:
  struct End {
    Holder& holder;
    PortSettings& port;
  };

  static End end_of(Holder& holder, PortNumber number) {
    return {holder, *std::ranges::find(holder.config->router.ports, number, &PortSettings::number)};
  }

  // The ends differ only after a run that was cut short.
  Keys present_keys() const {
    Keys keys;
    if (is_new()) return keys;
    for (const End& end : ends_) {
      for (const KeyId id : end.port.key_ids) {
        const SharedKey* const key = find_key(end.holder.held, id);
        if (key != nullptr && find_key(keys, id) == nullptr) keys.push_back(*key);
      }
    }
    if (keys.empty() && names_keys()) fail("names keys that are in neither end's key file here");
    return keys;
  }

  Keys::iterator newest_of(Keys& keys) const {
    const Keys& held = ends_[0].holder.held;
    return std::ranges::max_element(keys, {},
                                    [&](const SharedKey& key) { return std::ranges::find(held, key); });
  }

  SharedKey fresh_key() const {
    for (unsigned tried = 0; tried < kKeyIds; ++tried) {
      const auto id = static_cast<KeyId>((kFirstOwnId + tried) % kKeyIds);
      const auto has_it = [id](const End& end) {
        return find_key(end.holder.held, id) != nullptr || find_key(end.holder.shared, id) != nullptr ||
               find_key(end.holder.named, id) != nullptr;
      };
      if (std::ranges::none_of(ends_, has_it)) return random_key(id);
    }
    fail("has no key id left that is free at both ends");
  }

  void set(const Keys& keys) {
    for (const End& end : ends_) {
      end.port.key_ids.clear();
      for (const SharedKey& key : keys) {
        end.port.key_ids.push_back(key.id);
        end.holder.named.push_back(key);
      }
    }
  }

  [[noreturn]] void fail(std::string_view cause) const {
    throw InputError(
        fmt::format("the link from {} to {} {}", name_of(ends_[0].holder), name_of(ends_[1].holder), cause));
  }

  std::array<End, 2> ends_;
};

// The network's come first, since the first signs for the ports that name none. The others keep their age.
Keys keys_for_file(const Holder& holder) {
  Keys named = holder.named;
  for (const PortSettings& port : holder.config->router.ports) {
    for (const KeyId id : port.key_ids) {
      const SharedKey* const by_hand = find_key(holder.held, id);
      if (by_hand != nullptr && find_key(named, id) == nullptr) named.push_back(*by_hand);
    }
  }
  std::stable_sort(named.begin(), named.end(), [&](const SharedKey& a, const SharedKey& b) {
    return std::ranges::find(holder.held, a) < std::ranges::find(holder.held, b);
  });
  Keys keys = has_port_without_keys(*holder.config) ? shared_keys_of(holder) : Keys{};
  for (const SharedKey& key : named) {
    const SharedKey* const same_id = find_key(keys, key.id);
    if (same_id == nullptr) {
      keys.push_back(key);
    } else if (*same_id != key) {
      throw InputError(fmt::format(
          "{} would have two keys with the id {}; its links and the network each need ids of their own",
          name_of(holder), raw(key.id)));
    }
  }
  return keys;
}

}  // namespace

OwnKeys::OwnKeys(std::vector<Holder> holders, const fs::path& network_file) : holders_(std::move(holders)) {
  for (Holder& holder : holders_) {
    holder.has_file = holder.config->key_file == holder.file.filename();
    holder.held = holder.config->router.keys;
  }
  const auto model = std::ranges::find_if(
      holders_, [](const Holder& holder) { return holder.deployed != nullptr && !holder.has_file; });
  for (const Holder& holder : holders_) {
    if (!holder.has_file) continue;
    holder.config->key_file = model != holders_.end() ? model->config->key_file : network_file.filename();
    holder.config->router.keys = model != holders_.end() ? model->held : keys_in(network_file);
  }
}

void OwnKeys::provide(const Topology& topology, const NumberedTopology& numbered, const Inventory& inventory,
                      KeyOrder order, const Keys& unsaved) {
  bool has_own_keys = false;
  bool has_shared_keys = false;
  for (Holder& holder : holders_) {
    holder.shared = holder.config->router.keys;
    if (holder.shared.empty()) holder.shared = keys_in(holder.file.parent_path() / holder.config->key_file);
    if (holder.shared.empty() && holder.deployed == nullptr) holder.shared = unsaved;
    has_own_keys |= holder.has_file;
    has_shared_keys |= holder.deployed != nullptr && has_port_without_keys(*holder.deployed);
  }
  bool has_rolled = false;
  // The inventory's ids are given out first, so that no other link draws one of them.
  for (const bool from_inventory : {true, false}) {
    for (LinkIndex index = 0; index < topology.links().size(); ++index) {
      const TopologyLink& routers = topology.links()[index];
      const auto given = inventory.link_ends.find({index, routers.a});
      const auto ids = given != inventory.link_ends.end() ? given->second.key_ids : std::nullopt;
      if (ids.has_value() != from_inventory) continue;
      KeyedLink link(holders_[routers.a], holders_[routers.b], numbered.links[index]);
      if (ids) {
        link.give(*ids);
      } else if (order.for_every_link || link.has_generated_keys() ||
                 (link.names_keys() && order.step != RollStep::kNone) ||
                 (link.is_new() && has_own_keys && !has_shared_keys)) {
        link.roll(order.step);
        has_rolled = true;
      }
    }
  }
  if (order.step != RollStep::kNone && !has_rolled)
    throw InputError(
        "no link has keys that `--roll-keys` can roll; `--link-keys` gives them to those that the inventory "
        "gives none");
  for (Holder& holder : holders_) {
    if (!holder.has_file && holder.named.empty()) continue;
    Keys keys = keys_for_file(holder);
    holder.config->key_file = holder.file.filename();
    holder.config->router.keys = keys_in(holder.file);  // As its edited text reads back, for now.
    if (keys != holder.config->router.keys) holder.to_write = std::move(keys);
  }
}

}  // namespace plantain
