package git

// ConfigSettings returns the variables and values that one build of Git finds in text.
func ConfigSettings(text string, signed bool) (settings []string) {
	newConfigScanner([]byte(text), signed).scan(func(s setting) error {
		settings = append(settings, s.prefix+s.key+"\n"+s.value)
		return nil
	})
	return settings
}
