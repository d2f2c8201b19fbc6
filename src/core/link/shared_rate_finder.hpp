// A link has one rate, so all its workers feed one finder. They call it once a burst, not once a packet.
#pragma once

#include <memory>
#include <mutex>

#include "core/link/rate_finder.hpp"

namespace plantain {

class SharedRateFinder {
 public:
  explicit SharedRateFinder(const LinkSession& session) : shared_(session.shared) {
    const std::scoped_lock lock(shared_->mutex);
    if (!shared_->finder) shared_->finder = std::make_shared<RateFinder>();
  }

  struct Locked {
    std::unique_lock<std::mutex> lock;
    RateFinder* finder;
    RateFinder* operator->() const { return finder; }
  };
  // Locked until the end of the expression, which therefore may use it only once.
  Locked operator->() const { return {std::unique_lock(shared_->mutex), shared_->finder.get()}; }

 private:
  std::shared_ptr<LinkSession::Shared> shared_;
};

}  // namespace plantain
