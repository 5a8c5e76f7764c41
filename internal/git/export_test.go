package git

// ConfigSettings returns the variables and values that one build of Git finds in text.
func ConfigSettings(text string, signed bool) (settings []string) {
	newConfigScanner([]byte(text), signed).scan(func(variable, value string) error {
		settings = append(settings, variable+"\n"+value)
		return nil
	})
	return settings
}
