// Counters that one thread writes and any may read.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <string_view>

#include "common/base/ids.hpp"

namespace plantain {

// One thread adds to it, at the cost of a plain increment, and any thread may read or copy it.
class Counter {
 public:
  Counter() = default;
  Counter(const Counter& other) : value_(other.value()) {}
  Counter& operator=(const Counter& other) {
    set(other.value());
    return *this;
  }

  std::uint64_t value() const { return value_.load(std::memory_order_relaxed); }
  void set(std::uint64_t value) { value_.store(value, std::memory_order_relaxed); }
  void add(std::uint64_t amount = 1) { set(value() + amount); }

 private:
  std::atomic<std::uint64_t> value_ = 0;
};

// A counter for each enumerator below Reason::kCount.
template <typename Reason>
class CounterSet {
 public:
  Counter& operator[](Reason reason) { return counters_[raw(reason)]; }
  std::uint64_t operator()(Reason reason) const { return counters_[raw(reason)].value(); }

  // Calls visit(name, value) for each reason but kNone.
  template <typename Visit>
  void for_each(Visit visit) const {
    for (std::size_t i = 1; i < counters_.size(); ++i) visit(to_string(Reason(i)), counters_[i].value());
  }

  void add(const CounterSet& other) {
    for (std::size_t i = 0; i < counters_.size(); ++i) counters_[i].add(other.counters_[i].value());
  }

 private:
  std::array<Counter, raw(Reason::kCount)> counters_;
};

// `names` are those of the enumerators between kNone and kCount.
template <typename Reason, typename... Names>
std::string_view name_of(Reason reason, Names... names) {
  static_assert(sizeof...(names) + 1 == raw(Reason::kCount), "each reason needs a name");
  const std::array<std::string_view, raw(Reason::kCount)> all{"none", names...};
  return reason < Reason::kCount ? all[raw(reason)] : "unknown";
}

}  // namespace plantain
