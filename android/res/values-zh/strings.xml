<resources><string name="name">Shardfeed 预览版</string></resources>
