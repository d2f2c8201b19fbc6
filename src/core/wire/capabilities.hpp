// A bit for each optional feature of a link. A session uses those that both its ends have.
#pragma once

#include <cstdint>

namespace plantain {

// The router allows for answers that wait for their turn (rule L1).
inline constexpr std::uint64_t kAwaitsHeldAnswers = 1;
// Its tags tell a repair from a first transmission, and it states what its own socket drops (rule L5).
inline constexpr std::uint64_t kStatesFacts = 1 << 1;
// It allows for the lateness that its neighbour states (rule L9).
inline constexpr std::uint64_t kAllowsForLateness = 1 << 4;
// It reads reports that come by a detour, and answers inquiries (rule L11).
inline constexpr std::uint64_t kTestifies = 1 << 6;
// It reads beats at its data port (rule F14).
inline constexpr std::uint64_t kReadsPulses = 1 << 5;
// It reads the item that stands for a run of parts (rule F10). Only 0.8.0 asks.
inline constexpr std::uint64_t kReadsRuns = 1 << 8;
// It joins the pieces of an advertisement (rule F12).
inline constexpr std::uint64_t kReadsPieces = 1 << 9;
// It reads a summary that leaves prefixes out (rule F13).
inline constexpr std::uint64_t kReadsLinkSummaries = 1 << 10;
// It asks when it wants news acknowledged before the next beat (rule F3).
inline constexpr std::uint64_t kFloodsCalmly = 1 << 11;
// It takes a record that holds a jumbo packet (rule P6).
inline constexpr std::uint64_t kReadsJumbos = 1 << 12;
// It reads key notes, and can encrypt (rule S9).
inline constexpr std::uint64_t kCanEncrypt = 1 << 13;
// It sends locators when it is asked to (rule S12).
inline constexpr std::uint64_t kSendsLocators = 1 << 7;

// Of this release.
inline constexpr std::uint64_t kCapabilities =
    kCanEncrypt | kSendsLocators | kAwaitsHeldAnswers | kStatesFacts | kAllowsForLateness | kTestifies |
    kReadsPulses | kReadsRuns | kReadsPieces | kReadsLinkSummaries | kFloodsCalmly | kReadsJumbos;

}  // namespace plantain
