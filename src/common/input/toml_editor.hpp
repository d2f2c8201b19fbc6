// Changes values in a TOML text and leaves every other byte, so comments and layout stay as their author
// made them. Values are given as TOML text, and places as parts of document().
#pragma once

#include <string>
#include <vector>

#include "common/input/toml.hpp"

namespace plantain {

class TomlEditor {
 public:
  using Settings = std::vector<std::pair<std::string, std::string>>;

  // `file` is only for messages.
  TomlEditor(std::string text, const std::filesystem::path& file);

  const TomlValue& document() const { return document_; }

  void set(const TomlValue& table, std::string_view key, std::string_view value);
  // The table must have other keys too.
  void remove(const TomlValue& table, std::string_view key);
  // Adds a [name] section.
  void add_table(std::string_view name, const Settings& settings);
  // An item with a comment is commented out, not deleted.
  void change_list(const TomlValue& list, const std::vector<TomlValue>& removed,
                   const std::vector<std::string>& added);
  // The same for the document's tables called `name`, whether they are [[name]] sections or a list.
  void change_tables(std::string_view name, const std::vector<TomlValue>& removed,
                     const std::vector<Settings>& added);

  std::string result() const;

 private:
  struct Edit {
    std::size_t begin = 0;
    std::size_t end = 0;
    std::string text;
  };

  std::size_t offset_of(TextPosition position) const;
  std::size_t begin_of(const TomlValue& value) const { return offset_of(value.begin()); }
  std::size_t end_of(const TomlValue& value) const;
  std::size_t line_start(std::size_t offset) const;
  std::size_t next_line(std::size_t offset) const { return text_.find('\n', offset) + 1; }
  std::size_t skip_blanks_and_comments(std::size_t offset) const;
  bool is_section(const TomlValue& value) const;
  void insert(std::size_t offset, std::string text) { edits_.push_back({offset, offset, std::move(text)}); }
  void remove_item(const TomlValue& item);
  void remove_lines(std::size_t begin, std::size_t end);

  bool has_crlf_;
  std::string text_;  // With LF, and ending in one.
  TomlValue document_;
  // The parser counts columns in characters. These two count them from the start of the text.
  std::vector<std::size_t> line_starts_;
  std::vector<std::size_t> extra_bytes_;  // The character after each byte that is not a character's first.
  std::vector<Edit> edits_;
  std::string new_sections_;
};

}  // namespace plantain
