// What one of the host's tables does with each prefix, for searching by longest match.
#pragma once

#include <absl/container/inlined_vector.h>

#include <map>
#include <tuple>

#include "common/base/ip.hpp"
#include "core/forward/prefix_trie.hpp"

namespace plantain {

// What the best route of a prefix does.
struct Exit {
  enum class Kind : std::uint8_t {
    kBackbone,  // It leads into the device.
    kOwn,       // The host delivers.
    kDiscard,   // A black hole, or the like.
    kThrow,     // The table has no answer.
  };

  Kind kind{};
  IpPrefix sources;  // With a length of 0, all.

  auto operator<=>(const Exit&) const = default;
};

// A prefix's, by their sources, of which the narrower come first.
using Exits = absl::InlinedVector<Exit, 1>;

class ExitTable {
 public:
  struct Match {
    const Exits* exits = nullptr;
    std::uint8_t length = 0;

    bool is(Exit::Kind kind) const {
      return exits != nullptr && exits->front().kind == kind && exits->front().sources.length == 0;
    }
  };
  // A million prefixes share a few of these.
  struct Group {
    Exits exits;
    std::size_t prefixes = 0;
  };

  // The longest prefix that holds the address and is shorter than `limit`.
  Match find(const IpAddress& address, unsigned limit = UINT8_MAX) const;
  // Adds those that it has of the prefix and all inside it.
  void list_within(const IpPrefix& prefix, std::vector<IpPrefix>& prefixes) const;
  std::size_t size() const;

 private:
  friend class ExitEditor;

  // A claim's owner and group together are an index into groups_.
  static std::uint32_t index_in(const auto& claim) { return claim.group << 16 | raw(claim.owner); }
  Match match_of(const auto* claim) const {
    return claim != nullptr ? Match{&groups_[index_in(*claim)].exits, claim->length} : Match{};
  }

  std::tuple<PrefixTrie<std::uint32_t>, PrefixTrie<Ipv6Key>> tries_;
  std::vector<Group> groups_;
};

// Holds what only changing a table needs.
class ExitEditor {
 public:
  struct Change {
    IpPrefix prefix;
    Exits exits;  // None removes it.
  };

  // No prefix may come twice.
  void apply(std::span<const Change> changes);
  ExitTable& table() { return table_; }

 private:
  template <typename Key>
  void apply_to(PrefixTrie<Key>& trie, std::span<const Change> changes);
  std::uint32_t join(const Exits& exits);
  void leave(std::uint32_t index);

  ExitTable table_;
  std::map<Exits, std::uint32_t> indexes_;
  std::vector<std::uint32_t> unused_;
};

}  // namespace plantain
