<resources><string name="name">Shardfeed Preview</string></resources>
