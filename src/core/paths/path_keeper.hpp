// Keeps an upgraded router's own paths. It belongs to the control thread; only PlanJob::run() may be
// called elsewhere.
#pragma once

#include <memory>

#include "common/base/time.hpp"
#include "core/paths/path_settings.hpp"
#include "core/routing/graph.hpp"

namespace plantain {

class PathTable;

// A bounded piece of path search, on a snapshot.
class PlanJob {
 public:
  virtual ~PlanJob() = default;
  virtual void run() = 0;
};

class PathKeeper {
 public:
  PathKeeper(RouterId self, PathSettings settings);
  ~PathKeeper();

  // The paths stay in use, as far as the settings allow, until all are planned again. No job is out.
  void change_settings(PathSettings settings, Instant now);
  // Strikes out, at once, each path that is not carriable in both graphs, which share one shape.
  // `latest` is all that is known. `settled` lacks the changes that routers are still installing in order.
  void retarget(GraphPtr latest, GraphPtr settled, Instant now);
  // Flows are waiting for a pair (rule M7), so the search for missing ones is put off no longer.
  void hurry(Instant now);

  // When take_job() next has work. kNever if there is none, or while a job is out.
  Instant next_job() const;
  // Null before next_job(), or if the work turned out to need no search.
  std::unique_ptr<PlanJob> take_job(Instant now);
  void finish_job(std::unique_ptr<PlanJob> job);

  // The same pointer until the paths change.
  std::shared_ptr<const PathTable> table() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace plantain
