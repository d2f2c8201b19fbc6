// The claims of routers on the prefixes of one address family. A trie is immutable, and a changed one shares
// all but the changed nodes with it, so a change costs the same whatever the size.
//
// A node is a bucket of a few claims, or a branch on one byte of the address. A branch skips the bytes that
// all beneath it share, and itself holds the claims that end in its byte. No claim is copied down to longer
// ones.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <utility>
#include <vector>

#include "common/base/ids.hpp"

namespace plantain {

inline constexpr std::size_t kLookupBatch = 32;

__extension__ using Ipv6Key = unsigned __int128;

template <typename Key>
class PrefixTrie {
 public:
  static constexpr unsigned kBits = sizeof(Key) * 8;

  // They lie in order of key, length, owner and group, so a prefix comes before those inside it.
  struct [[gnu::packed]] Claim {
    Key key;
    std::uint8_t length;
    bool is_first : 1;  // Of the claims on its prefix.
    std::uint8_t group : 7;
    RouterId owner;
  };
  using Claims = std::vector<Claim>;

  // In any order. A claim that is added twice must be removed twice.
  PrefixTrie changed(Claims added, Claims removed) const;
  // What has changed since `before`, found without looking at the nodes that the two share.
  void compare(const PrefixTrie& before, Claims& added, Claims& removed) const;

  // The last claim on the longest prefix that holds `key` and is shorter than `limit`, or null.
  const Claim* find(Key key, unsigned limit = kBits + 1) const;
  bool covers(Key key) const;
  // For up to kLookupBatch keys. They go down a level at a time, so that their cache misses overlap.
  void find_all(std::span<const Key> keys, const Claim** found) const;

 private:
  struct Branch;
  struct Editor;

  // A counted reference to a bucket, a branch or nothing. It tells which without touching the node.
  class Node {
   public:
    Node() = default;
    explicit Node(std::span<const Claim> claims);
    explicit Node(Branch&& branch);
    Node(const Node& other);
    Node(Node&& other) noexcept : tagged_(std::exchange(other.tagged_, nullptr)) {}
    Node& operator=(Node other) noexcept {
      std::swap(tagged_, other.tagged_);
      return *this;
    }
    ~Node();

    bool operator==(const Node&) const = default;
    explicit operator bool() const { return tagged_ != nullptr; }
    bool is_branch() const { return (reinterpret_cast<std::uintptr_t>(tagged_) & 1) != 0; }
    const Branch& branch() const;
    std::span<const Claim> claims() const;  // Unless it is a branch.
    std::size_t size() const;               // All the claims in and beneath it.
    void prefetch() const;
    const Claim* find_in_bucket(Key key, unsigned limit) const;

   private:
    friend Branch;
    struct Header {
      std::atomic<std::uint32_t> references;
      std::uint32_t size;
    };
    Header* header() const { return reinterpret_cast<Header*>(tagged_ - is_branch()); }

    std::byte* tagged_ = nullptr;
  };

  const Claim* longest(Key key, unsigned limit) const;

  Node root_;
};

extern template class PrefixTrie<std::uint32_t>;
extern template class PrefixTrie<Ipv6Key>;

}  // namespace plantain
