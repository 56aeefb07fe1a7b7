# XML in an array or row lost a blank line

**Found by** a model reviewing the import.

**How it showed.** The sides differed, so the import stopped or the switch was refused.

**Cause.** PostgreSQL drops a leading line end whenever it prints XML. The import put it back only for columns of that type.

**Fix.** Each column has the paths to the XML within it. The copy and the stream put the line end back along those, with the same code.

**Cost.** Rows of tables with XML are split into their values during the copy.

**Test.** `TestBlankLinesOfNestedXMLComeAlong` in `test/movein`.
