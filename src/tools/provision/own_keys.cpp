#include "tools/provision/own_keys.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <fstream>
#include <functional>
#include <iomanip>
#include <sstream>

#include "common/input/input_error.hpp"
#include "daemon/config/key_file_text.hpp"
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

bool has_key(const Keys& keys, const SharedKey& key) { return std::ranges::count(keys, key) > 0; }

// A comment, since routers refuse a key file with any other setting.
constexpr std::string_view kSourceLead = "# The network's keys are taken from ";

fs::path source_named_in(const fs::path& file) {
  std::ifstream lines(file);
  fs::path source;
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with(kSourceLead)) std::istringstream(line.substr(kSourceLead.size())) >> source;
  }
  return source;
}

std::string name_of(const Holder& holder) { return in_quotes(holder.config->router.name); }

const Keys& shared_keys_of(const Holder& holder) {
  if (!holder.shared.empty()) return holder.shared;
  throw InputError(
      holder.file.parent_path() / holder.config->key_file,
      fmt::format("is missing, and {} needs its keys beside those of its links", name_of(holder)));
}

class KeyedLink {
 public:
  KeyedLink(Holder& a, Holder& b, const Link& link) : ends_{end_of(a, link.a.port), end_of(b, link.b.port)} {
    for (const End& end : ends_) {
      for (Holder* holder : {&a, &b})
        holder->ids_in_use.insert(end.port.key_ids.begin(), end.port.key_ids.end());
    }
  }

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

  // Those that it had before it left the map.
  std::vector<KeyId> former_ids() const {
    for (const End& end : ends_) {
      const auto ids = end.holder.former_key_ids.find(end.port.number);
      if (ids != end.holder.former_key_ids.end()) return ids->second;
    }
    return {};
  }
  // An operator who keeps a router's key file elsewhere also keeps its links' keys.
  bool has_keys_elsewhere() const {
    return std::ranges::any_of(
        ends_, [](const End& end) { return !end.holder.has_file && end.holder.shared.empty(); });
  }
  void name(const std::vector<KeyId>& ids) {
    for (const End& end : ends_) end.port.key_ids = ids;
  }
  bool are_free(const std::vector<KeyId>& ids) const {
    return std::ranges::none_of(ends_, [&](const End& end) {
      return std::ranges::any_of(ids, [&](KeyId id) { return names_key(end.holder.config->router, id); });
    });
  }

  // By `port.key_ids` or in `ends`, which draw no secret.
  bool has_given_ids() const {
    return std::ranges::any_of(ends_, [](const End& end) {
      const auto values = end.holder.given->ports.find(end.port.number);
      return values != end.holder.given->ports.end() && values->second.contains({"", GivenRecord::kKeyIds});
    });
  }
  // For a folder with no record. Only a hub that has run out of high ids draws a low one.
  bool seems_given() const {
    return has_generated_keys() && std::ranges::all_of(ends_, [](const End& end) {
             return 4 * end.holder.config->router.ports.size() < kKeyIds - kFirstOwnId &&
                    std::ranges::all_of(end.port.key_ids, [&](KeyId id) {
                      return raw(id) < kFirstOwnId && id != KeyId{1} &&
                             find_key(end.holder.shared, id) == nullptr;
                    });
           });
  }

  // Returns whether the link keeps a key that it has in service, if it has any.
  bool give(const std::vector<KeyId>& ids) {
    const Keys present = has_lost_keys_for(ids) ? Keys{} : present_keys();
    const Keys shared = common_keys();
    bool keeps_a_key = is_new();
    Keys keys;
    for (const KeyId id : ids) {
      const SharedKey* key = find_key(present, id);
      if (key == nullptr) key = find_key(shared, id);
      keeps_a_key |= find_key(present.empty() ? shared : present, id) != nullptr;
      keys.push_back(key != nullptr ? *key : random_key(id));
    }
    set(keys);
    return keeps_a_key;
  }

  void roll(KeyOrder order) {
    const RollStep step = order.step;
    Keys keys = present_keys();
    const bool lacks_own_key = std::ranges::all_of(
        keys, [shared = common_keys()](const SharedKey& key) { return std::ranges::count(shared, key) > 0; });
    if (keys.empty()) {
      if (!is_new()) {
        for (const End& end : ends_) shared_keys_of(end.holder);
        keys = common_keys();
      }
      keys.resize(std::min(keys.size(), kMaxKeys - 1));
      keys.push_back(fresh_key());
    } else if ((order.for_every_link && lacks_own_key) ||
               (step == RollStep::kAdd && (lacks_own_key || newest_of(keys) == keys.begin()))) {
      if (keys.size() >= kMaxKeys) fail("has no room for another key; `--roll-keys drop` comes first");
      keys.push_back(fresh_key());
    } else if (step == RollStep::kUse) {
      const auto accepts_it = [&](const End& end) {
        return std::ranges::count(end.port.key_ids, newest_of(keys)->id) > 0;
      };
      if (!std::ranges::all_of(ends_, accepts_it))
        fail("has its new key at one end only; `--roll-keys add` comes first");
      std::iter_swap(keys.begin(), newest_of(keys));
    } else if (step == RollStep::kDrop) {
      const auto signs_with_it = [&](const End& end) {
        return !end.port.key_ids.empty() && end.port.key_ids.front() == newest_of(keys)->id;
      };
      if (!std::ranges::all_of(ends_, signs_with_it))
        fail("does not use its new key yet; `--roll-keys use` comes first");
      keys.resize(1);
    }
    set(keys);
  }

  std::string sentence(std::string_view predicate) const {
    return fmt::format("the link from {} to {} {}", name_of(ends_[0].holder), name_of(ends_[1].holder),
                       predicate);
  }

 private:
  struct End {
    Holder& holder;
    PortSettings& port;
  };

  static End end_of(Holder& holder, PortNumber number) {
    return {holder, *std::ranges::find(holder.config->router.ports, number, &PortSettings::number)};
  }

  // One that only one end has may be that of another link.
  Keys common_keys() const {
    Keys keys = ends_[0].holder.shared;
    std::erase_if(keys,
                  [&](const SharedKey& key) { return std::ranges::count(ends_[1].holder.shared, key) == 0; });
    return keys;
  }

  // A run that was cut short has replaced them in the key files, and not yet in the configurations.
  bool has_lost_keys_for(const std::vector<KeyId>& ids) const {
    return std::ranges::all_of(ends_, [&](const End& end) {
      const auto is_held = [&](KeyId id) { return find_key(end.holder.held, id) != nullptr; };
      return std::ranges::none_of(end.port.key_ids, is_held) && std::ranges::all_of(ids, is_held);
    });
  }

  // The ends differ only after a run that was cut short.
  Keys present_keys() {
    Keys keys;
    if (is_new()) return keys;
    for (const End& end : ends_) {
      for (const KeyId id : end.port.key_ids) {
        const SharedKey* const key = find_key(end.holder.held, id);
        if (key == nullptr || std::ranges::count(keys, *key) > 0) continue;
        // Either may be that of another link, so neither is handed to the other end.
        if (find_key(keys, id) != nullptr)
          fail(
              fmt::format("has another secret for key {} at each end; check each router's `key_file`, or "
                          "remove the wrong key from its file",
                          raw(id)));
        keys.push_back(*key);
      }
    }
    if (keys.empty() && names_keys()) fail("names keys that are in neither end's key file here");
    restore_ages(keys);
    return keys;
  }

  // An end that lacks a key takes their order from the other, or one that it has dropped would seem new.
  // What it has dropped goes first of all, since a network's key is the oldest of its other links too.
  void restore_ages(const Keys& keys) {
    const auto is_ours = [&](const SharedKey& key) { return std::ranges::count(keys, key) > 0; };
    const auto count = [&](const End& end) { return std::ranges::count_if(end.holder.held, is_ours); };
    const auto [poorer, richer] = std::ranges::minmax_element(ends_, {}, count);
    Keys& held = poorer->holder.held;
    Keys by_age = richer->holder.held;
    std::erase_if(by_age, std::not_fn(is_ours));
    if (const auto kept = std::ranges::find_first_of(by_age, held); kept != by_age.end())
      held.insert(held.begin(), by_age.begin(), kept);
    auto younger = held.end();
    for (auto key = by_age.rbegin(); key != by_age.rend(); ++key) {
      const auto place = std::ranges::find(held, *key);
      younger = place != held.end() ? place : held.insert(younger, *key);
    }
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
               find_key(end.holder.named, id) != nullptr || end.holder.ids_in_use.contains(id);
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

  [[noreturn]] void fail(std::string_view cause) const { throw InputError(sentence(cause)); }

  std::array<End, 2> ends_;
};

// The network's come first, since the first signs for the ports that name none. The others keep their age.
Keys keys_for_file(const Holder& holder) {
  // A file must have some key, but not that of a link that is gone.
  if (holder.config->router.ports.empty() && !holder.config->igp) {
    const bool was_alone =
        holder.has_file && holder.deployed != nullptr && holder.deployed->router.ports.empty();
    return was_alone && !holder.held.empty() ? holder.held : Keys{random_key(KeyId{kFirstOwnId})};
  }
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

// The network's keys in a router's own file. Empty if it needs none.
Keys unnamed_keys(const Holder& holder) {
  if (holder.deployed == nullptr || !has_port_without_keys(*holder.deployed)) return {};
  Keys unnamed = holder.held;
  std::erase_if(unnamed, [&](const SharedKey& key) {
    return key != holder.held.front() && names_key(holder.deployed->router, key.id);
  });
  return unnamed;
}

// It has the network's keys and no others.
bool is_model(const Holder& holder) {
  return holder.deployed != nullptr && !holder.has_file && names_no_keys(holder.deployed);
}

// Those with which routers that have files of their own sign for a model.
Keys keys_beside_models(const std::vector<Holder>& holders) {
  std::set<RouterId> models;
  for (const Holder& holder : holders) {
    if (is_model(holder)) models.insert(holder.deployed->router.id);
  }
  const auto leads_to_model = [&](const PortSettings& port) { return models.contains(port.neighbor_id); };
  Keys keys;
  for (const Holder& holder : holders) {
    if (!holder.has_file || models.empty() || unnamed_keys(holder).empty()) continue;
    if (holder.deployed->igp || std::ranges::any_of(holder.deployed->router.ports, leads_to_model))
      keys.push_back(holder.held.front());
  }
  return keys;
}

void require_named_keys(const Holder& holder, const Keys& keys) {
  for (const PortSettings& port : holder.config->router.ports) {
    for (const KeyId id : port.key_ids) {
      if (!keys.empty() && find_key(keys, id) == nullptr)
        throw InputError(
            fmt::format("{} has no key {} for its port {}; `key_ids` in that [[link]] itself draws one",
                        name_of(holder), raw(id), raw(port.number)));
    }
  }
}

}  // namespace

void OwnKeys::Holder::save(const Keys& keys, const fs::path& to) const {
  std::ostringstream text;
  text << key_file_text(keys);
  if (!source.empty()) text << '\n' << kSourceLead << source << '\n';
  // The router's user must go on reading it, but everyone must not.
  const bool is_private =
      fs::exists(to) && (fs::status(to).permissions() & fs::perms::others_all) == fs::perms::none;
  write_text_file(to, text.str(), is_private ? Readers::kAsBefore : Readers::kOwnerOnly, Outlasts::kPowerCut);
}

OwnKeys::OwnKeys(std::vector<Holder> holders, const fs::path& network_file) : holders_(std::move(holders)) {
  std::map<fs::path, std::size_t> readers;
  for (const Holder& holder : holders_) ++readers[holder.config->key_file];
  for (Holder& holder : holders_) {
    const fs::path& named = holder.config->key_file;
    const fs::path file = (holder.file.parent_path() / named).lexically_normal();
    const bool has_its_name = file == holder.file.lexically_normal();
    holder.has_file =
        has_its_name || (is_own_key_file(named) && !named.has_parent_path() && readers[named] == 1);
    holder.held = holder.config->router.keys;
    if (!holder.has_file || has_its_name) continue;
    holder.earlier_file = holder.file.parent_path() / named;
    if (holder.held.empty()) holder.held = keys_in(holder.file);  // That was renamed too.
  }
  const auto model = std::ranges::find_if(holders_, is_model);
  const Keys usual = model != holders_.end() ? model->held : keys_in(network_file);
  const bool all_agree = std::ranges::all_of(holders_, [&](const Holder& holder) {
    return !is_model(holder) || std::ranges::is_permutation(holder.held, usual);
  });
  const Keys replaced = keys_beside_models(holders_);
  for (Holder& holder : holders_) {
    if (!holder.has_file) continue;
    holder.source = source_named_in(fs::exists(holder.earlier_file) ? holder.earlier_file : holder.file);
    RouterConfig& config = *holder.config;
    if (!holder.source.empty()) {
      config.key_file = holder.source;
      config.router.keys = keys_in(holder.file.parent_path() / holder.source);
      continue;
    }
    // 0.9.0 noted no source. Keys that are not one step of a roll from its own may be another region's, or
    // long withdrawn, unless a link needs them.
    config.key_file = model != holders_.end() ? model->config->key_file : network_file.filename();
    config.router.keys = unnamed_keys(holder);
    if (usual.empty()) continue;
    if (const Keys& own = config.router.keys; !own.empty()) {
      if (!all_agree) continue;
      const bool is_roll = has_key(usual, own.front()) && has_key(holder.held, usual.front());
      holder.is_source_in_doubt = !is_roll && !has_key(replaced, own.front());
      if (holder.is_source_in_doubt) continue;
    }
    config.router.keys = usual;
    holder.source = config.key_file;
  }
}

std::vector<std::string> OwnKeys::provide(const Topology& topology, const NumberedTopology& numbered,
                                          const Inventory& inventory, KeyOrder order, const Keys& unsaved,
                                          GivenRecord& record) {
  bool has_own_keys = false;
  bool has_shared_keys = false;
  for (Holder& holder : holders_) {
    const bool is_source_given = holder.given->router.contains({"", "key_file"});
    if (holder.is_source_in_doubt && !is_source_given)
      throw InputError(
          holder.file,
          fmt::format("has other keys for the network than {}, and nothing says which are newer; "
                      "run once with an inventory that gives {} the right `key_file`",
                      holder.config->key_file.native(), name_of(holder)));
    if (!holder.has_file || !is_source_given) holder.shared = holder.config->router.keys;
    if (holder.shared.empty()) holder.shared = keys_in(holder.file.parent_path() / holder.config->key_file);
    if (holder.shared.empty() && holder.deployed == nullptr) holder.shared = unsaved;
    if (!holder.has_file || holder.deployed == nullptr || is_source_given)
      holder.source = holder.config->key_file;
    has_own_keys |= holder.has_file;
    has_shared_keys |= holder.deployed != nullptr && has_port_without_keys(*holder.deployed);
  }
  std::vector<KeyedLink> links;
  links.reserve(topology.links().size());
  for (const TopologyLink& routers : topology.links())
    links.emplace_back(holders_[routers.a], holders_[routers.b], numbered.links[links.size()]);
  const bool has_record = record.exists();
  bool has_rolled = false;
  std::vector<std::string> warnings;
  // The inventory's ids are given out first, so that no other link draws one of them.
  for (const bool from_inventory : {true, false}) {
    for (LinkIndex index = 0; index < links.size(); ++index) {
      const auto given = inventory.link_ends.find({index, topology.links()[index].a});
      if ((given != inventory.link_ends.end() && given->second.key_ids) != from_inventory) continue;
      KeyedLink& link = links[index];
      const Address port = std::min(numbered.links[index].a, numbered.links[index].b);
      const bool was_given =
          !link.is_new() && link.names_keys() && (has_record ? record.has_keys_of(port) : link.seems_given());
      const std::vector<KeyId> former = link.names_keys() ? std::vector<KeyId>{} : link.former_ids();
      const bool returns_as_given =
          !former.empty() && !inventory.is_from_file && record.has_keys_of(port) && link.are_free(former);
      const bool is_given = from_inventory || returns_as_given || link.has_given_ids() ||
                            (was_given && !inventory.is_from_file);
      record.note_keys_of(port, is_given);
      if (is_given && order.step != RollStep::kNone)
        warnings.push_back(link.sentence("is not rolled, since the inventory gives its `key_ids`"));
      if (from_inventory) {
        if (!link.give(given->second.key_ids.value()))
          warnings.push_back(
              link.sentence("keeps none of its keys, so it is down until both ends are reloaded"));
      } else if (!former.empty() && link.has_keys_elsewhere()) {
        link.name(former);
        warnings.push_back(
            link.sentence("returns with its `key_ids`; give both key files a new secret for them"));
      } else if (returns_as_given) {
        link.give(former);
      } else if (is_given && !link.is_new()) {
        if (link.has_generated_keys()) link.roll({});
      } else if (order.for_every_link || link.has_generated_keys() || !former.empty() ||
                 (link.names_keys() && order.step != RollStep::kNone) ||
                 (link.is_new() && has_own_keys && !has_shared_keys)) {
        link.roll(order);
        has_rolled = true;
      }
    }
  }
  if (order.step != RollStep::kNone && !has_rolled)
    throw InputError(
        "no link has keys that `--roll-keys` can roll; `--link-keys` gives them to those that the inventory "
        "gives none");
  for (Holder& holder : holders_) {
    if (!holder.has_file && holder.named.empty() &&
        (!order.for_every_link || holder.config->igp || !holder.config->router.ports.empty())) {
      require_named_keys(holder, holder.shared);
      continue;
    }
    Keys keys = keys_for_file(holder);
    require_named_keys(holder, keys);
    holder.config->key_file = holder.file.filename();
    holder.config->router.keys = keys_in(holder.file);  // As its edited text reads back, for now.
    const fs::path stated = source_named_in(holder.file);
    if (keys != holder.config->router.keys ||
        (stated != holder.source && (!stated.empty() || has_shared_keys)))
      holder.to_write = std::move(keys);
  }
  return warnings;
}

}  // namespace plantain
