#include "common/input/toml_editor.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>

namespace plantain {
namespace {

constexpr std::string_view kBlanks = " \t";

std::string as_lines(std::string text) {
  boost::replace_all(text, "\r\n", "\n");
  if (!text.ends_with('\n')) text += '\n';
  return text;
}

std::string joined(const TomlEditor::Settings& settings, std::string_view separator) {
  std::vector<std::string> pairs;
  for (const auto& [key, value] : settings) pairs.push_back(fmt::format("{} = {}", key, value));
  return fmt::to_string(fmt::join(pairs, separator));
}

}  // namespace

TomlEditor::TomlEditor(std::string text, const std::filesystem::path& file)
    : has_crlf_(text.find("\r\n") != std::string::npos),
      text_(as_lines(std::move(text))),
      document_(parse_toml(text_, file)),
      line_starts_{0} {
  std::size_t characters = 0;
  for (const unsigned char byte : text_) {
    const bool continues = (byte & 0xC0) == 0x80;
    if (continues) extra_bytes_.push_back(characters);
    if (!continues) ++characters;
    if (byte == '\n') line_starts_.push_back(characters);
  }
}

void TomlEditor::set(const TomlValue& table, std::string_view key, std::string_view value) {
  std::size_t last_end = 0;
  for (const auto& [name, member] : table.members()) {
    if (name == key) return edits_.push_back({begin_of(member), end_of(member), std::string(value)});
    if (!is_section(member)) last_end = std::max(last_end, end_of(member));
  }
  const std::string setting = fmt::format("{} = {}", key, value);
  const bool is_document = table.path().empty();
  const std::size_t begin = begin_of(table);
  if (text_[begin] == '{') {
    insert(last_end == 0 ? begin + 1 : last_end, (last_end == 0 ? " " : ", ") + setting);
  } else if (is_document) {
    insert(last_end == 0 ? 0 : next_line(last_end), setting + '\n');
  } else {
    const std::string dotted = is_section(table) ? "" : table.path() + '.';
    insert(next_line(std::max(begin, last_end)), dotted + setting + '\n');
  }
}

void TomlEditor::remove(const TomlValue& table, std::string_view key) {
  const TomlValue value = table.member(key).value();
  const std::size_t before = text_.find_last_of("\n{,", begin_of(value));
  const std::size_t end = end_of(value);
  if (before == std::string::npos || text_[before] == '\n') return remove_lines(before + 1, next_line(end));
  edits_.push_back(text_[before] == ',' ? Edit{before, end} : Edit{before + 1, text_.find(',', end) + 1});
}

void TomlEditor::add_table(std::string_view name, const Settings& settings) {
  new_sections_ += fmt::format("\n[{}]\n{}\n", name, joined(settings, "\n"));
}

void TomlEditor::change_list(const TomlValue& list, const std::vector<TomlValue>& removed,
                             const std::vector<std::string>& added) {
  for (const TomlValue& item : removed) remove_item(item);
  if (added.empty()) return;
  if (const std::vector<TomlValue> items = list.array(); !items.empty()) {
    const std::size_t end = end_of(items.back());
    const auto is_last = [&](const TomlValue& item) { return end_of(item) == end; };
    if (text_[skip_blanks_and_comments(end)] != ',' && std::none_of(removed.begin(), removed.end(), is_last))
      insert(end, ",");
  }
  const std::size_t bracket = end_of(list) - 1;
  const bool on_own_line = text_.find_first_not_of(kBlanks, line_start(bracket)) == bracket;
  insert(on_own_line ? line_start(bracket) : bracket,
         fmt::format("{}  {},\n", on_own_line ? "" : "\n", fmt::join(added, ",\n  ")));
}

void TomlEditor::change_tables(std::string_view name, const std::vector<TomlValue>& removed,
                               const std::vector<Settings>& added) {
  const std::optional<TomlValue> tables = document_.member(name);
  if (tables && !is_section(*tables)) {
    std::vector<std::string> items;
    items.reserve(added.size());
    for (const Settings& settings : added) items.push_back(fmt::format("{{ {} }}", joined(settings, ", ")));
    return change_list(*tables, removed, items);
  }
  for (const TomlValue& table : removed) remove_lines(line_start(begin_of(table)), next_line(end_of(table)));
  for (const Settings& settings : added) add_table(fmt::format("[{}]", name), settings);
}

std::string TomlEditor::result() const {
  std::vector<Edit> edits = edits_;
  std::stable_sort(edits.begin(), edits.end(), [](const Edit& a, const Edit& b) {
    return std::pair(a.begin, a.end) < std::pair(b.begin, b.end);
  });
  std::string result;
  std::size_t copied = 0;
  for (const Edit& edit : edits) {
    result.append(text_, copied, std::max(copied, edit.begin) - copied).append(edit.text);
    copied = std::max(copied, edit.end);
  }
  result.append(text_, copied).append(new_sections_);
  if (has_crlf_) boost::replace_all(result, "\n", "\r\n");
  return result;
}

std::size_t TomlEditor::offset_of(TextPosition position) const {
  const std::size_t character = line_starts_.at(position.line - 1) + position.column - 1;
  return character +
         (std::upper_bound(extra_bytes_.begin(), extra_bytes_.end(), character) - extra_bytes_.begin());
}

// The parser ends a table that has no braces at its header, or at its part of a dotted key.
std::size_t TomlEditor::end_of(const TomlValue& value) const {
  if (!value.is_table() || text_[begin_of(value)] == '{') return offset_of(value.end());
  std::size_t end = begin_of(value);
  for (const auto& [key, member] : value.members()) end = std::max(end, end_of(member));
  return end;
}

std::size_t TomlEditor::line_start(std::size_t offset) const {
  return offset == 0 ? 0 : text_.rfind('\n', offset - 1) + 1;
}

std::size_t TomlEditor::skip_blanks_and_comments(std::size_t offset) const {
  while (text_[offset = text_.find_first_not_of(" \t\n", offset)] == '#') offset = next_line(offset);
  return offset;
}

bool TomlEditor::is_section(const TomlValue& value) const {
  if (text_[begin_of(value)] != '[') return false;
  if (value.is_table()) return true;
  const std::optional<TomlValue> first = value.first_item();
  return first && first->is_table() && is_section(*first);
}

void TomlEditor::remove_item(const TomlValue& item) {
  const std::size_t begin = begin_of(item);
  std::size_t end = end_of(item);
  const std::size_t next = skip_blanks_and_comments(end);
  if (text_[next] == ',' && next == text_.find_first_not_of(kBlanks, end)) {
    end = next + 1;
  } else if (text_[next] == ',') {
    edits_.push_back({next, next + 1, ""});
  }
  end = text_.find_first_not_of(kBlanks, end);
  const std::size_t before = text_.find_last_not_of(kBlanks, begin - 1);
  if (text_[before] == '\n' && (text_[end] == '\n' || text_[end] == '#'))
    return remove_lines(before + 1, next_line(end));
  edits_.push_back({begin, end, ""});
}

// A comment in the lines or just above them would seem to be about their neighbours if they were gone.
void TomlEditor::remove_lines(std::size_t begin, std::size_t end) {
  const std::size_t above = begin == 0 ? 0 : line_start(begin - 1);
  const std::size_t first_letter = text_.find_first_not_of(kBlanks, above);
  if (text_[first_letter] != '#' && std::count(text_.begin() + begin, text_.begin() + end, '#') == 0)
    return edits_.push_back({text_[above] == '\n' ? above : begin, end, ""});
  for (std::size_t line = begin; line < end; line = next_line(line))
    edits_.push_back({line, next_line(line), "# " + text_.substr(line, next_line(line) - line)});
}

}  // namespace plantain
