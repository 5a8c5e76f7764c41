package blocks

// StopReadingAhead is for readers who know what they will need, and call [File.Prefetch]. Reading
// ahead of a short scan would bring twice what it uses. It must come before any read.
func (f *File) StopReadingAhead() { f.marks = nil }

// AheadBytes returns how far ahead of itself such a reader should keep.
func (f *File) AheadBytes() int64 { return f.store.aheadBytes() }
