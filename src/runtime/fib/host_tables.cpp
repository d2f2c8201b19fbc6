#include "runtime/fib/host_tables.hpp"

#include <utility>

#include "runtime/base/kernel_settings.hpp"

namespace plantain {
namespace {

// A bypass that a crash has left brings packets for black holes, which the router must know by then. But
// Linux may take minutes to list a large table.
constexpr Duration kLongestWaitForMain = 1s;

}  // namespace

HostTables::HostTables(RouterId router, std::optional<std::uint32_t> followed, std::vector<IpPrefix> captured)
    : router_(router), captured_(std::move(captured)) {
  if (followed) followed_ = std::make_unique<FollowedTable>(*followed, router);
  if (followed == kMainTable) return;
  // With no followed table nothing is forwarded by these, and a route by source must be thrown like any
  // other.
  main_ = std::make_unique<TableExits>(
      kMainTable, [](std::optional<TableCopy::Via> /*lost*/) {},
      followed ? TableExits::BySource::kIgnored : TableExits::BySource::kFollowed);
  if (!followed) main_->keep_lost_routes();
}

bool HostTables::update(int device) {
  if (std::exchange(device_, device) != device) {
    bypass_.reset();
    hidden_.reset();
  }
  const bool has_news = followed_ && followed_->update(device);
  if (followed_ && bypass_)
    main_ ? bypass_->follow_followed(followed_->last_changes())
          : bypass_->follow_main(followed_->last_changes());
  std::vector<ExitEditor::Change> changes;
  if (main_) changes = main_->update(device);
  if (!bypass_) {
    if (main_ && !(main_->copy().has_been_read(IpFamily::kV4) && main_->copy().has_been_read(IpFamily::kV6)))
      return has_news;
    bypass_ = std::make_unique<DiscardBypass>(router_, device, main(),
                                              followed_ ? &followed_->routes() : nullptr, captured_);
    if (main_) hidden_ = std::make_unique<HiddenMainRoutes>(router_, device, *main_);
    std::vector<IpPrefix> all;
    for (const IpFamily family : {IpFamily::kV4, IpFamily::kV6}) main().exits().list_within({{family}}, all);
    for (const IpPrefix& prefix : all) changes.emplace_back().prefix = prefix;
  }
  bypass_->follow_main(changes);
  if (hidden_) hidden_->follow(changes);
  return has_news || !changes.empty();
}

void HostTables::tend() {
  if (followed_) followed_->tend();
  if (hidden_) hidden_->mend();
  // A copy that a crash has left would override the followed table, so this does not wait until that is read.
  if (bypass_) bypass_->mend();
}

std::shared_ptr<const ExitTable> HostTables::exits() {
  if (!followed_ || (!bypass_ && Instant::clock::now() < began_ + kLongestWaitForMain)) return nullptr;
  auto exits = std::make_shared<ExitTable>(followed_->exits());
  if (main_) exits->set_main(std::make_shared<ExitTable>(main_->exits()));
  return exits;
}

}  // namespace plantain
