#include "daemon/shell/table_follower.hpp"

namespace plantain {
namespace {

// Changes that come meanwhile share one wake-up, and one copy of the tries' upper levels.
constexpr Duration kPublishInterval = 10ms;
constexpr Duration kPollInterval = 40ms;

}  // namespace

void TableFollower::follow(Order order) {
  new_order_.put(order);
  thread_.wake();
}

StepThread::Rest TableFollower::step() {
  if (const auto news = new_order_.take()) {
    order_ = *news;
    if (!order_.table) publish_(nullptr);
    table_.reset();
  }
  if (!order_.table) return {};
  if (!table_) table_.emplace(*order_.table, router_);
  has_news_ |= table_->update(device_->index());
  const Instant now = Instant::clock::now();
  if (has_news_ && now >= publish_at_ && (!order_.is_reload || table_->exits().is_read())) {
    publish_(std::make_shared<ExitTable>(table_->exits()));
    has_news_ = false;
    publish_at_ = now + kPublishInterval;
  }
  table_->tend();
  if (table_->copy().is_reading()) return {now};
  if (now < publish_at_) return {publish_at_};
  return {now + kPollInterval, table_->copy().descriptor()};
}

}  // namespace plantain
