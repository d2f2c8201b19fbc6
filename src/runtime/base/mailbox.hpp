// Ways for the control thread and a worker to pass things without ever waiting for each other: a worker
// has a low priority, and may be off its core for long.
#pragma once

#include <sys/eventfd.h>

#include <algorithm>
#include <atomic>
#include <memory>
#include <utility>
#include <vector>

#include "common/base/file_descriptor.hpp"

namespace plantain {

// Keeps only the newest item.
template <typename Item>
class LatestBox {
 public:
  ~LatestBox() { take(); }

  // Returns whether it replaces one that was not yet taken.
  bool put(Item item) { return std::unique_ptr<Item>(held_.exchange(new Item(std::move(item)))) != nullptr; }
  std::unique_ptr<Item> take() {
    return std::unique_ptr<Item>(held_.load(std::memory_order_relaxed) ? held_.exchange(nullptr) : nullptr);
  }

 private:
  std::atomic<Item*> held_ = nullptr;
};

// Keeps every item, and polls as readable once it has been rung.
template <typename Item>
class Mailbox {
 public:
  ~Mailbox() { take_all(); }

  int descriptor() const { return bell_.get(); }
  std::size_t waiting() const { return waiting_; }
  void ring() { ::eventfd_write(descriptor(), 1); }

  void put(Item item) {
    ++waiting_;
    auto* letter = new Letter{std::move(item), newest_.load()};
    while (!newest_.compare_exchange_weak(letter->next, letter)) continue;
    ring();
  }

  // Oldest first.
  std::vector<Item> take_all() {
    eventfd_t rings = 0;
    ::eventfd_read(descriptor(), &rings);
    std::vector<Item> items;
    for (std::unique_ptr<Letter> letter(newest_.exchange(nullptr)); letter; letter.reset(letter->next)) {
      items.push_back(std::move(letter->item));
    }
    waiting_ -= items.size();
    std::reverse(items.begin(), items.end());
    return items;
  }

 private:
  struct Letter {
    Item item;
    Letter* next;
  };

  FileDescriptor bell_{checked(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd")};
  std::atomic<Letter*> newest_ = nullptr;
  std::atomic<std::size_t> waiting_ = 0;
};

}  // namespace plantain
