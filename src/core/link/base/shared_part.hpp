// What a link has one of, however many workers use it. They call it once a burst, not once a packet.
#pragma once

#include <memory>
#include <mutex>

#include "core/wire/link_session.hpp"

namespace plantain {

template <typename Part, std::shared_ptr<Part> LinkSession::Shared::*kMember>
class SharedPart {
 public:
  explicit SharedPart(const LinkSession& session) : shared_(session.shared) {
    const std::scoped_lock lock(shared_->mutex);
    if (!(*shared_.*kMember)) *shared_.*kMember = std::make_shared<Part>();
  }

  struct Locked {
    std::unique_lock<std::mutex> lock;
    Part* part;
    Part* operator->() const { return part; }
  };
  // All of a link's parts are locked until the end of the expression, which therefore may use only one, once.
  Locked operator->() const { return {std::unique_lock(shared_->mutex), (*shared_.*kMember).get()}; }

 private:
  std::shared_ptr<LinkSession::Shared> shared_;
};

}  // namespace plantain
