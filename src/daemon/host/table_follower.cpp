#include "daemon/host/table_follower.hpp"

#include "runtime/base/kernel_settings.hpp"

namespace plantain {
namespace {

constexpr Duration kMainPollInterval = 250ms;

}  // namespace

void TableFollower::follow(Captured captured) {
  new_captured_.put(std::move(captured));
  thread_.wake();
}

StepThread::Rest TableFollower::step() {
  const auto news = new_captured_.take();
  if (news) captured_ = *news;
  const int index = device_->index();
  if (std::exchange(device_index_, index) != index || news) {
    bypass_.reset();
    shared_.reset();
  }
  if (is_border_) {
    if (!shared_) shared_.emplace(inward_bypass_of(router_), index);
    return {shared_->step(), shared_->descriptor()};
  }
  if (!captured_) return {};
  if (!bypass_) bypass_.emplace(router_, index, *captured_);
  bypass_->update();
  const Instant now = Instant::clock::now();
  if (bypass_->main().is_reading()) return {now};
  return {now + kMainPollInterval, bypass_->main().descriptor()};
}

}  // namespace plantain
