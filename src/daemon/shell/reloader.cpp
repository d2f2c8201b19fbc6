#include "daemon/shell/reloader.hpp"

#include <spdlog/spdlog.h>

#include "common/base/thread_priority.hpp"
#include "common/input/input_error.hpp"
#include "daemon/admin/refusal.hpp"
#include "daemon/config/network_check.hpp"
#include "daemon/config/reload.hpp"
#include "daemon/shell/memory.hpp"
#include "daemon/shell/router.hpp"

namespace plantain {
namespace {

constexpr std::size_t kManyPrefixes = 1000;

}  // namespace

Reloader::Reloader(Router& router, std::filesystem::path file, RouterConfig loaded)
    : router_(router), file_(std::move(file)), loaded_(std::move(loaded)), thread_([this] {
        set_up_thread("reloader");
        while (std::optional<Wish> wish = wait_for_wish()) wish->promise.set_value(try_reload());
      }) {}

Reloader::~Reloader() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  changed_.notify_one();
}

Reloader::Outcome Reloader::request() {
  const std::lock_guard lock(mutex_);
  if (!wish_) wish_ = Wish{};
  changed_.notify_one();
  return wish_->outcome;
}

std::optional<Reloader::Wish> Reloader::wait_for_wish() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] { return wish_ || is_stopping_; });
  return is_stopping_ ? std::nullopt : std::exchange(wish_, std::nullopt);
}

std::optional<std::string> Reloader::try_reload() {
  if (router_.inbox().is_closed()) return kRouterIsStopping;
  try {
    reload();
  } catch (const std::future_error&) {
    return kRouterIsStopping;
  } catch (const std::exception& error) {
    spdlog::error("not reloaded, so the running configuration stays: {}", error.what());
    return error.what();
  }
  if (loaded_.router.prefixes.sorted().size() > kManyPrefixes) return_free_memory();
  spdlog::info("reloaded {}", printable(file_.native()));
  return std::nullopt;
}

void Reloader::reload() {
  RouterConfig edited = load_config(file_);
  if (const auto warning = exposed_keys(file_, edited)) spdlog::warn("{}", *warning);
  require_reloadable(loaded_, edited);
  const PrefixSet old_prefixes = loaded_.router.prefixes;  // Freed here, as there may be a million.
  if (edited.router.prefixes == old_prefixes) edited.router.prefixes = old_prefixes;
  router_.inbox().call([&] {
    RouterConfig running = edited;
    keep_operator_changes(loaded_.router, router_.settings(), running.router);
    router_.note(RouterNews::Kind::kReloaded);
    router_.reconfigure(std::move(running));
  });
  loaded_ = std::move(edited);
}

}  // namespace plantain
