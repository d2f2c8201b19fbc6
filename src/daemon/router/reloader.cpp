#include "daemon/router/reloader.hpp"

#include <spdlog/spdlog.h>

#include "common/base/spare_memory.hpp"
#include "common/base/thread_priority.hpp"
#include "common/input/input_error.hpp"
#include "daemon/admin/refusal.hpp"
#include "daemon/config/config_json.hpp"
#include "daemon/config/link_threats.hpp"
#include "daemon/config/network_check.hpp"
#include "daemon/config/reload.hpp"
#include "daemon/process/memory.hpp"
#include "daemon/router/router.hpp"
#include "daemon/state/fallback_config.hpp"

namespace plantain {
namespace {

using nlohmann::json;
using Kind = RouterNews::Kind;

// Beside the configuration: its layout, parts and table.
constexpr std::size_t kBytesToAdvertiseOne = 128;
constexpr Duration kRetryInterval = 200ms;
constexpr const char* kTrialIsOn =
    "an earlier reload is on trial; `confirm` it first, or reload with --confirm again";

// `config`, with what operators have changed since the router had the settings `then`.
RouterConfig with_commands(RouterConfig config, const RouterSettings& then, const RouterSettings& running) {
  keep_operator_changes(then, running, config.router);
  return config;
}

}  // namespace

Reloader::Reloader(Router& router, std::filesystem::path file, RouterConfig loaded,
                   std::optional<std::string> undone, std::future<bool> has_fallback)
    : router_(router),
      file_(std::move(file)),
      state_dir_(loaded.state_dir),
      loaded_(std::move(loaded)),
      has_fallback_(std::move(has_fallback)),
      worker_([this] {
        set_up_thread("reloader");
        while (std::optional<Job> job = wait_for_job()) {
          job->task();
          if (has_done_large_job()) return_free_memory();
        }
        retry_store();
      }) {
  if (undone) {
    note_undone(std::move(*undone), false);
  } else {
    queue("note", [this] {
      if (!has_fallback_.valid()) note_confirmed(file_, last_loaded());
      return json();
    });
  }
}

Reloader::~Reloader() {
  const std::lock_guard lock(jobs_mutex_);
  is_stopping_ = true;
  jobs_changed_.notify_one();
}

Reloader::Outcome Reloader::reload() {
  return queue("reload", [this] { return load(std::nullopt); });
}

Reloader::Outcome Reloader::reload_on_trial(Duration patience) {
  return queue(fmt::format("trial of {}", patience.count()), [this, patience] { return load(patience); });
}

Reloader::Outcome Reloader::confirm() {
  return queue("confirm", [this] { return keep_trial(); });
}

Reloader::Outcome Reloader::dry_run(bool on_trial) {
  return queue(fmt::format("dry run {}", on_trial), [this, on_trial] { return foresee(on_trial); });
}

RouterConfig Reloader::in_force() {
  const std::lock_guard lock(config_mutex_);
  return with_commands(loaded_, loaded_.router, router_.inbox().call([this] { return router_.settings(); }));
}

RouterConfig Reloader::last_loaded() {
  const std::lock_guard lock(config_mutex_);
  return loaded_;
}

void Reloader::note_cost(PortNumber port, std::uint32_t cost) {
  if (!without_trial_) return;
  for (PortSettings& each : without_trial_->ports) {
    if (each.number == port) each.cost = cost;
  }
}

void Reloader::note_drain(Drain drain, bool drained) {
  if (bool* flag = without_trial_ ? drain_flag(*without_trial_, drain) : nullptr) *flag = drained;
}

Reloader::Outcome Reloader::queue(std::string name, std::function<json()> work) {
  const std::lock_guard lock(jobs_mutex_);
  if (jobs_.empty() || jobs_.back().name != name)
    jobs_.push_back({std::move(name), std::packaged_task<json()>(std::move(work))});
  jobs_changed_.notify_one();
  return jobs_.back().outcome;
}

std::optional<Reloader::Job> Reloader::wait_for_job() {
  std::unique_lock lock(jobs_mutex_);
  const Instant retry_at =
      unstored_ || has_fallback_.valid() ? Instant::clock::now() + kRetryInterval : kNever;
  if (!jobs_changed_.wait_until(lock, retry_at, [this] { return !jobs_.empty() || is_stopping_; }))
    return Job{"retry", std::packaged_task<json()>([this] {
                 retry_store();
                 if (has_fallback_.valid() && has_fallback_.wait_for(0s) == std::future_status::ready)
                   heed_late_fallback();
                 return json();
               })};
  if (is_stopping_) return std::nullopt;
  Job job = std::move(jobs_.front());
  jobs_.pop_front();
  return job;
}

RouterConfig Reloader::read_files() {
  RouterConfig edited = load_config(file_);
  const std::lock_guard lock(config_mutex_);
  require_reloadable(loaded_, edited);
  const std::size_t count = edited.router.prefixes.sorted().size();
  if (edited.router.prefixes != loaded_.router.prefixes)
    require_memory(count * kBytesToAdvertiseOne, fmt::format("advertise {} prefixes", count));
  return edited;
}

json Reloader::load(std::optional<Duration> patience) {
  if (router_.inbox().is_closed()) throw RequestRefused(kRouterIsStopping);
  try {
    RouterConfig edited = read_files();
    if (const auto warning = exposed_keys(file_, edited)) spdlog::warn("{}", *warning);
    apply(std::move(edited), patience);
  } catch (const std::future_error&) {
    throw RequestRefused(kRouterIsStopping);
  } catch (const std::exception& error) {
    spdlog::error("not reloaded, so the running configuration stays: {}", error.what());
    throw RequestRefused(error.what());
  }
  spdlog::info("reloaded {}{}", printable(file_.native()),
               patience ? fmt::format("; that is undone unless confirmed in {} s", *patience / 1s) : "");
  if (patience) return {{"file", file_.string()}, {"confirm_within_s", *patience / 1s}};
  forget_fallback("reloaded");
  return {{"file", file_.string()}};
}

void Reloader::apply(RouterConfig edited, std::optional<Duration> patience) {
  if (patience && has_fallback_.valid()) heed_late_fallback();  // A trial must know what it goes back to.
  std::unique_lock lock(config_mutex_);
  std::string tried;
  if (patience) {
    if (!undoer_.joinable())
      undoer_ = std::jthread([this](const std::stop_token& stop) { undo_when_due(stop); });
    const RouterConfig known_good = trial_ ? trial_->loaded_before : loaded_;
    lock.unlock();
    tried = store_fallback(file_, known_good, edited, *patience);
    unstored_ = nullptr;
    lock.lock();
  } else if (trial_) {
    throw InputError(kTrialIsOn);
  }
  const PrefixSet old_prefixes = loaded_.router.prefixes;  // Freed here, as there may be a million.
  if (edited.router.prefixes == old_prefixes) edited.router.prefixes = old_prefixes;
  const Instant deadline = patience ? Instant::clock::now() + *patience : kNever;
  router_.inbox().call([&] { reconfigure(edited, deadline); });
  if (patience) trial_ = Trial{trial_ ? trial_->loaded_before : loaded_, std::move(tried), deadline};
  loaded_ = std::move(edited);
  has_fallback_ = {};
  router_.set_device_mtu(loaded_);
  trial_changed_.notify_one();
}

// On the control thread. If the host refuses a part, such as a thread for a table, the rest is taken back.
void Reloader::reconfigure(const RouterConfig& edited, Instant deadline) {
  const RouterSettings running = router_.settings();
  RouterConfig next = with_commands(edited, loaded_.router, running);
  if (trial_ && without_trial_) {
    // A port that an earlier trial removed returns with its commands.
    const RouterSettings direct = with_commands(edited, trial_->loaded_before.router, *without_trial_).router;
    for (std::size_t at = 0; at < direct.ports.size(); ++at) {
      if (std::ranges::count(running.ports, direct.ports[at].number, &PortSettings::number) == 0)
        next.router.ports[at] = direct.ports[at];
    }
  }
  router_.set_trial_end(deadline);
  try {
    router_.reconfigure(std::move(next));
  } catch (const std::exception&) {
    router_.set_trial_end(trial_ ? trial_->deadline : kNever);
    router_.reconfigure(with_commands(loaded_, loaded_.router, running));
    throw;
  }
  router_.note(deadline != kNever ? Kind::kReloadedOnTrial : Kind::kReloaded);
  if (deadline != kNever && !trial_) without_trial_ = running;
}

json Reloader::keep_trial() {
  {
    const std::lock_guard lock(config_mutex_);
    const std::optional<Trial> ended = std::exchange(trial_, std::nullopt);  // Its prefixes are freed here.
    if (!ended) throw RequestRefused("no reload is on trial; `show events` says if one has been undone");
    router_.inbox().call([this] {
      router_.note(Kind::kReloadConfirmed);
      router_.set_trial_end(kNever);
      without_trial_.reset();
    });
  }
  spdlog::info("operator: the reload is confirmed");
  forget_fallback("confirmed");
  return {{"file", file_.string()}};
}

void Reloader::forget_fallback(std::string_view done) try {
  store_or_retry([this, confirmed = last_loaded()] { discard_fallback(file_, confirmed); });
} catch (const std::exception& error) {
  const std::string trouble =
      fmt::format("{}, but a restart may undo that ({}); the router keeps trying to store it", done,
                  printable(error.what()));
  spdlog::error("{}", trouble);
  throw Unfinished(trouble);
}

void Reloader::store_or_retry(std::function<void()> write) {
  unstored_ = std::move(write);
  unstored_();
  unstored_ = nullptr;
}

void Reloader::retry_store() try {
  if (!unstored_) return;
  store_or_retry(unstored_);
  spdlog::info("the end of the trial is stored now");
} catch (const std::exception&) {
  return;  // The first failure was logged.
}

// Nothing has been reloaded yet, so `loaded_` is what the files said.
void Reloader::heed_late_fallback() try {
  std::optional<FallbackStart> fallback =
      has_fallback_.get() ? fallback_at_start(file_, loaded_) : std::nullopt;
  if (!fallback) return;
  require_reloadable(loaded_, fallback->config);
  const std::lock_guard lock(config_mutex_);
  router_.inbox().call(
      [&] { without_trial_ = with_commands(fallback->config, loaded_.router, router_.settings()).router; });
  undo({std::move(fallback->config), std::move(fallback->undone)});
} catch (const InputError& error) {
  spdlog::error("the files hold a reload that was not confirmed, and {}", error.what());
}

void Reloader::undo_when_due(const std::stop_token& stop) try {
  set_up_thread("undoer");
  std::unique_lock lock(config_mutex_);
  const auto deadline = [this] { return trial_ ? trial_->deadline : kNever; };
  while (!stop.stop_requested()) {
    const Instant awaited = deadline();
    trial_changed_.wait_until(lock, stop, awaited, [&] { return deadline() != awaited; });
    if (Instant::clock::now() >= deadline()) undo(std::exchange(trial_, std::nullopt).value());
  }
} catch (const std::future_error&) {
  return;  // The router is stopping, and its next start undoes the trial.
}

void Reloader::undo(Trial trial) {
  router_.inbox().call([&] {
    for (const Drain drain : router_.remembered_drains()) note_drain(drain, true);  // A slow disk's too.
    router_.reconfigure(with_commands(trial.loaded_before, trial.loaded_before.router,
                                      std::exchange(without_trial_, std::nullopt).value()));
    router_.set_trial_end(kNever);
  });
  loaded_ = std::move(trial.loaded_before);
  router_.set_device_mtu(loaded_);
  note_undone(std::move(trial.tried), true);
}

void Reloader::note_undone(std::string fingerprint, bool may_be_edited) {
  router_.inbox().post([&router = router_] { router.note(Kind::kReloadUndone); });
  spdlog::warn(
      "a reload was not confirmed, so the configuration from before it is in force; mend {}, and reload",
      printable(file_.native()));
  queue("mark", [this, tried = std::move(fingerprint), may_be_edited] {
    if (const std::lock_guard lock(config_mutex_); trial_) return json();
    try {
      const std::string files = may_be_edited ? unconfirmed_files(file_).value_or(tried) : tried;
      store_or_retry([this, files] { mark_undone(state_dir_, files); });
    } catch (const std::exception& error) {
      spdlog::error("until the disk takes the undo, a restart may ignore edits of the files: {}",
                    error.what());
    }
    return json();
  });
}

json Reloader::foresee(bool on_trial) {
  RouterConfig edited = read_files();
  const RouterConfig running = in_force();
  if (on_trial) require_room_for_fallback(running);
  {
    const std::lock_guard lock(config_mutex_);
    if (trial_ && !on_trial) throw InputError(kTrialIsOn);
    keep_operator_changes(loaded_.router, running.router, edited.router);
  }
  const HealthSnapshot health = router_.inbox().call([this] { return router_.health(); });
  json answer = {{"file", file_.string()},
                 {"changes", config_changes(running, edited)},
                 {"links_down", json::array()},
                 {"links_at_risk", json::array()}};
  for (const PortReport& port : health.ports) {
    if (port.status == LinkStatus::kDown) continue;
    if (const std::optional<LinkThreat> threat = threat_to_link(port, running, edited)) {
      answer[threat->is_certain ? "links_down" : "links_at_risk"].push_back(
          {{"port", raw(port.settings.number)},
           {"neighbor", {{"id", raw(port.neighbor)}, {"name", health.neighbor_names.at(port.neighbor)}}},
           {"description", port.settings.description},
           {"reason", threat->reason}});
    }
  }
  return answer;
}

}  // namespace plantain
