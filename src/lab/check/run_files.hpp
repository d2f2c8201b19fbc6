// The names in a run's folder. docs/guide/reports.md describes the files.
#pragma once

#include <array>

namespace plantain {

inline constexpr const char* kRunFile = "run.json";
inline constexpr const char* kHostFile = "host.json";
inline constexpr const char* kScenarioFile = "scenario.toml";
inline constexpr const char* kTopologyFile = "topology.json";
inline constexpr const char* kLogsFolder = "logs";
inline constexpr const char* kPackedFile = "logs.packed";
inline constexpr const char* kAssignmentFile = "placement.json";
inline constexpr const char* kJudgedFile = "judged";

// All but the logs.
inline constexpr std::array kRunFiles{kRunFile,    kHostFile,       kScenarioFile, kTopologyFile,
                                      kPackedFile, kAssignmentFile, kJudgedFile};

}  // namespace plantain
