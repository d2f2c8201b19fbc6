// Reads the configuration again, for good or on trial, and undoes a trial that is not confirmed in time.
//
// One thread does all that needs the disk, in the order asked. Another only undoes, so that a disk which
// hangs cannot keep a bad change in force.
#pragma once

#include <condition_variable>
#include <deque>
#include <filesystem>
#include <future>
#include <mutex>
#include <nlohmann/json.hpp>
#include <optional>
#include <thread>

#include "daemon/config/router_config.hpp"
#include "daemon/state/drain.hpp"

namespace plantain {

class Router;

class Reloader {
 public:
  // The answer for the client, or an exception that says why nothing changed.
  using Outcome = std::shared_future<nlohmann::json>;

  // The router started from `loaded`. If that was its fallback, `undone` is the fingerprint of its files.
  // `has_fallback` is valid only if the start could not wait for it.
  Reloader(Router& router, std::filesystem::path file, RouterConfig loaded, std::optional<std::string> undone,
           std::future<bool> has_fallback);
  // Waits for a job that has begun, and drops any other.
  ~Reloader();

  // It begins after the call. However many ask while another is at work, one more serves them all.
  Outcome reload();
  Outcome reload_on_trial(Duration patience);
  Outcome confirm();
  Outcome dry_run(bool on_trial);
  // With what operators have changed by command. Not for the control thread.
  RouterConfig in_force();
  // An operator's commands, which no undo takes back. Only for the control thread.
  void note_cost(PortNumber port, std::uint32_t cost);
  void note_drain(Drain drain, bool drained);

 private:
  struct Job {
    std::string name;  // Two that are alike and wait side by side are done as one.
    std::packaged_task<nlohmann::json()> task;
    Outcome outcome = task.get_future();
  };
  struct Trial {
    RouterConfig loaded_before;
    std::string tried;  // Its fingerprint.
    Instant deadline;
  };

  Outcome queue(std::string name, std::function<nlohmann::json()> work);
  // Null once stopping.
  std::optional<Job> wait_for_job();
  RouterConfig last_loaded();
  RouterConfig read_files();
  nlohmann::json load(std::optional<Duration> patience);
  void apply(RouterConfig edited, std::optional<Duration> patience);
  void reconfigure(const RouterConfig& edited, Instant deadline);
  nlohmann::json keep_trial();
  nlohmann::json foresee(bool on_trial);
  void forget_fallback(std::string_view done);
  void undo_when_due(const std::stop_token& stop);
  void undo(Trial trial);
  void note_undone(std::string fingerprint, bool may_be_edited);
  void store_or_retry(std::function<void()> write);
  void retry_store();
  void heed_late_fallback();

  Router& router_;
  const std::filesystem::path file_;
  const std::filesystem::path state_dir_;

  std::mutex config_mutex_;  // Guards the next two. It is never held while waiting for the disk.
  RouterConfig loaded_;
  std::optional<Trial> trial_;
  std::condition_variable_any trial_changed_;
  std::optional<RouterSettings> without_trial_;  // What would be running. For the control thread alone.
  std::function<void()> unstored_;               // What the disk has refused. For the worker alone.
  std::future<bool> has_fallback_;               // Likewise.

  std::mutex jobs_mutex_;  // Guards the next two.
  std::deque<Job> jobs_;
  bool is_stopping_ = false;
  std::condition_variable jobs_changed_;

  // Last, so that they have ended before the rest goes.
  std::jthread undoer_;  // From the first trial on.
  std::jthread worker_;
};

}  // namespace plantain
